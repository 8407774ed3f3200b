# exactness-121: a computed `ROLLUP` key replaces equal expressions (partly open)

**Found by** an independent test of the fix in bug-exactness-110.md. 0.2.0 has it too.

**Symptom.** On PostgreSQL 15, beside the key `60 * 60`, the total of `sum(id) / (60 * 60)` is NULL, and a `HAVING` with that constant drops the total. On 18, the same holds for a key such as `c.id + 1`, where `c` belongs to an outer query.

**Cause.** `GroupingTranslator` classified a key without constant folding, and counted outer variables as columns.

**Fix.** Only the columns of the query's own `FROM` count. A key of constants and immutable routines counts as folded.

**Still open.** PostgreSQL 15 also folds `1::text`, because the I/O functions of both types are immutable, and `'Q' || 1`, after it inlines the operator's SQL function. The algebra marks both as stable, and records neither I/O functions nor function bodies. Treating all stable keys as folded would be wrong for `current_date`.

**Test.** `CasesTest.foldedRollupKeyDoesNotReplaceAnEqualExpression` and `outerRollupKeyDoesNotReplaceAnEqualExpression`. `inlinedRollupKeyDoesNotReplaceAnEqualExpression` is expected to fail.
