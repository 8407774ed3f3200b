# operations-113: a view of 0.2.0 with a multirange constant fails after the upgrade (open)

**Found by** an independent test of upgrades.

**Symptom.** Two sources define `spanrange` over different subtypes. After the upgrade, the view `SELECT coalesce(s, '{}') FROM eu.spans` fails with 42846.

**Cause.** 0.2.0 merged both multiranges as one opaque type, and saved the deparsed text with a cast to that name. The name now means the first source's type.

**No fix was tried.** The saved text does not show whether the client wrote the cast, so a migration would have to guess each constant's source.

**Test.** `ViewRecoveryTest.viewOfEarlierReleaseKeepsAConstantOfAMultirangeThatSourcesDefineDifferently` is expected to fail.
