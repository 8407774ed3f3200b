# exactness-132: a correlated subquery as a `ROLLUP` key replaces an equal one (partly open)

**Found by** an independent test of the fix in bug-exactness-121.md. 0.2.0 has it too.

**Symptom.** An equal subquery is NULL in the total, as on PostgreSQL 18. PostgreSQL 15 returns a value.

**Cause.** PostgreSQL 15 plans each subquery and each outer aggregate separately, so none equals the key. It evaluates them on one input row of the group, in which only the keys are NULL.

**Fix.** If all the columns that the key reads are keys too, each use is evaluated on them.

**Still open** for other columns. PostgreSQL's answer then depends on its plan: one query's total was `x` with `enable_sort` off, and `y` with `enable_hashagg` off. An attempt took the value of the group's first row, with `array_agg`. Of 682 queries it fixed 65 and broke 10, and it needs memory for the whole input, so it was undone.

**Test.** `grouping.sql`. `CasesTest.correlatedRollupKeyDoesNotReplaceAnEqualSubquery` is expected to fail.

**Cost.** Such a subquery is evaluated once for each use.
