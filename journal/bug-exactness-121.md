# exactness-121: a computed `ROLLUP` key replaces equal expressions (open)

**Found by** an independent test of the fix in bug-exactness-110.md. 0.2.0 has it too.

**Symptom.** On PostgreSQL 15, beside the key `60 * 60`, the total of `sum(id) / (60 * 60)` is NULL, and a `HAVING` with that constant drops the total. On 18, the same holds for a key such as `c.id + 1`, where `c` belongs to an outer query.

**Cause.** From the code, `GroupingTranslator.isConstant` is decided before constant folding, and counts outer variables as columns.

**No fix was tried.**

**Test.** `CasesTest.foldedRollupKeyDoesNotReplaceAnEqualExpression` and `outerRollupKeyDoesNotReplaceAnEqualExpression` are expected to fail.
