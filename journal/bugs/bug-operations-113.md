# operations-113: a view of 0.2.0 with a multirange constant fails after the upgrade (partly open)

**Found by** an independent test of upgrades.

**Symptom.** Two sources define `spanrange` over different subtypes. After the upgrade, the view `SELECT coalesce(s, '{}') FROM eu.spans` fails with 42846.

**Cause.** 0.2.0 merged both multiranges as one opaque type, and saved the deparsed text with a cast to that name. The name now means the first source's type.

**Fix.** If such a view's text is invalid, a node tries the other sources' multiranges of that name in its casts, and installs the first valid text. The saved text does not change.

**Sibling.** A view with a multirange column and a cast such as `id::bigint` failed with 55000, also with one source. Its inputs had been recorded from the old cached schema, so the first import counted as a change of the column's type. The opaque type now counts as the imported one.

**Test.** `ViewRecoveryTest.viewOfEarlierReleaseKeepsAConstantOfAMultirangeThatSourcesDefineDifferently` covers both. `viewOfEarlierReleaseKeepsManyConstantsOfBothDefinitionsOfAMultirange` is expected to fail.

**Cost.** Up to 64 analyses per installation of such a view. That covers five casts if one view mixes two definitions of a name; with more, it can still fail. A constant that fits several definitions keeps the first source's.
