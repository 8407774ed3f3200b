# operations-49, operations-56: `init` wrote a locale that no source had

**Found by** an independent test of the catalog's fixes.

**Symptom.** `ILIKE` missed non-ASCII letters if the sources had `LC_COLLATE = C` with a UTF-8 `LC_CTYPE`.

An ICU locale named `en_US.UTF-8` became an invalid name (operations-56).

**Cause.** `postgres.locale` names both, and the fix of operations-46 wrote the first.

**Fix.** `init` writes a name only if it denotes the same locale.

**Test.** `InitAndCheckTest.initWritesNoLocaleThatDiffersFromTheMostCommonOne`.

**Cost.** Not measured; none is expected.
