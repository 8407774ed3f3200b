# exactness-130: a `ROLLUP` key with unused columns replaces equal expressions

**Found by** an independent test of the fix in bug-exactness-121.md. 0.2.0 has it too.

**Symptom.** With the key `coalesce(1, id)`, the total of `count(*) * coalesce(1, id)` was NULL, on PostgreSQL 15 and 18.

**Cause.** `isEvaluatedPerUse` counted the columns of branches that PostgreSQL's constant folding removes.

**Fix.** `ConstantFolding` drops the branches of `CASE`, `COALESCE`, `AND` and `OR` that literals decide, also through `=` or `<>` on integers or text, and strict calls with a NULL argument. An equal expression becomes the key's value, with NULL for the unused columns. On 18 it is NULL over no rows, as there.

**Still open.** The key is treated as before if the branch depends on a computed constant or a parameter, as in `CASE WHEN 1 + 1 = 2` or `coalesce($1, id)`. That needs values, but analysis evaluates none of a client's expressions, and precedes the binding of parameters. The same holds for an unused field of a row, and for an unused subquery or volatile call, apart from bug-exactness-173.md.

**Test.** `grouping.sql`. `CasesTest.rollupKeyWithAComputedConditionDoesNotReplaceAnEqualExpression` is expected to fail.

**Cost.** A `count(*)` for each such key, on 18.

**Closed by a refusal.** Each wave of fixes copied more of `eval_const_expressions`, and left a rarer case. `ConstantFolding` (305 lines) is deleted. `GroupKeyClassifier` recognizes only the two certain classes: literals under immutable calls, and keys that keep a column for any values of their constants. Another key cannot be repeated in an expression (0A000), unless it is in every grouping set. Refusing all constant keys was tried, and caught `SELECT 0, k ... ROLLUP (1, 2) HAVING count(*) > 0`. The expected failures are `-- refused` scripts of `grouping.sql` now.

**The refusal caught ordinary keys**, because their constant might have been NULL: `extract(year FROM current_date)`, `now() AT TIME ZONE 'UTC'`, `lower('DE')`, `LIKE ... ESCAPE`, and every literal of SQLAlchemy, which is a parameter. A call over the clock is never folded, and more routines count as not NULL. A parameter counts as not NULL too. For `CASE WHEN id > $1` with NULL, PostgreSQL 15 itself has two answers: its generic plan gives the total a NULL key, as here, and its custom plan does not. A key such as `current_date` or `'Q' || 1` may be repeated too: the first is never folded, and the second always.
