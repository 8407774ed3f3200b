# exactness-173: a `ROLLUP` key with a subquery in an unused field loses groups (open)

**Found by** an independent test of the fix in bug-exactness-132.md, from which it is a regression.

**Symptom.** With the key `(ROW(id + 1, (SELECT 1))).f1`, `HAVING key IS NOT NULL` keeps 5 of 10 groups on PostgreSQL 15.

**Cause.** `ConstantFolding` counts the subquery, but PostgreSQL removes that field.

**No fix was tried.** The earlier fix stays, since it corrects keys whose subquery is used.

**Test.** `CasesTest.rollupKeyWithAnUnusedSubqueryReplacesAnEqualExpression` is expected to fail.
