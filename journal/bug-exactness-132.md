# exactness-132: a correlated subquery as a `ROLLUP` key replaces an equal one (open)

**Found by** an independent test of the fix in bug-exactness-121.md. 0.2.0 has it too.

**Symptom.** An equal subquery is NULL in the total, as on PostgreSQL 18. PostgreSQL 15 returns its value.

**Cause**, inferred. PostgreSQL 15 evaluates each subquery separately. No fix was tried.

**Test.** `CasesTest.correlatedRollupKeyDoesNotReplaceAnEqualSubquery` is expected to fail.
