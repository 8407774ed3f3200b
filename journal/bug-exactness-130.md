# exactness-130: a `ROLLUP` key with unused columns replaces equal expressions (open)

**Found by** an independent test of the fix in bug-exactness-121.md. 0.2.0 has it too.

**Symptom.** With the key `coalesce(1, id)`, the total of `count(*) * coalesce(1, id)` is NULL, on PostgreSQL 15 and 18.

**Cause**, inferred. `isEvaluatedPerUse` counts the columns of branches that PostgreSQL's constant folding removes. No fix was tried.

**Test.** `CasesTest.rollupKeyWithAnUnusedColumnDoesNotReplaceAnEqualExpression` is expected to fail.
