# sources-26, sources-29: the rotation to a second role failed queries

**Found by** an independent test of the fix of operations-1.

**Symptom.** While the nodes' files named different roles, queries waited and failed with 40001.

**Cause.** The role was part of a source's identity.

**Fix.** Roles may differ while the files' `tables` are equal. That is like changing one role's grants at each source in turn. A
missing caller of the same check (sources-26) was a change that had not yet been merged.

**Test.** `MixedConfigurationTest.queriesRunWhileNodesRotateToASecondRole`.

**Cost.** Not measured; none is expected.
