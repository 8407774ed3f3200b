# exactness-121: a computed `ROLLUP` key replaces equal expressions

**Found by** an independent test of the fix in bug-exactness-110.md. 0.2.0 has it too.

**Symptom.** On PostgreSQL 15, beside the key `60 * 60`, the total of `sum(id) / (60 * 60)` is NULL, and a `HAVING` with that constant drops the total. So it is beside `1::text`, `'Q' || 1` or a cast to a domain without constraints. On 18, the same holds for a key such as `c.id + 1`, where `c` belongs to an outer query.

**Cause.** `GroupingTranslator` classified a key without constant folding, and counted outer variables as columns.

**Fix.** Only the columns of the query's own `FROM` count. `ConstantFolding` follows PostgreSQL's `eval_const_expressions` on the key's tree. It looks up the volatility of I/O functions and the constraints of domains, and knows the four stable SQL functions that PostgreSQL inlines to a cast to text.

**Test.** `grouping.sql`, and `CasesTest.foldedRollupKeyDoesNotReplaceAnEqualExpression`, `outerRollupKeyDoesNotReplaceAnEqualExpression` and `inlinedRollupKeyDoesNotReplaceAnEqualExpression`. About 4,700 generated queries were compared with PostgreSQL 15.18 and 18.6, before and after the fixes of this bug and of exactness-130, -132 and -133. Differences fell from 1,536 to 408 on 15, and from 966 to 465 on 18. No equal result became different. Versions 16 and 17 were not run.

**Cost.** One cached catalog lookup for each type that a key converts.
