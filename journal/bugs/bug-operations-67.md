# operations-67: `init` listed a `real` and a `double precision` table as copies

**Found by** an independent test of the operator's tools.

**How it showed.** With 0.1 in both, `rate = 0.1` matched in one copy only.

**Cause.** The rows were hashed as text before their types were widened. Columns that are mapped to text had the same mistake: 1.5 and 1.50 counted as equal.

**Fix.** `TableDiscovery` casts such a column to its logical type before the comparison, also for arrays and domains.

**Test.** `InitAndCheckTest.initComparesValuesAsTheLogicalTableHasThem`, which failed without the fix.

**Cost.** Tables that differ only by this rounding are now listed as partitions, like any that differ, so the operator must review them.
