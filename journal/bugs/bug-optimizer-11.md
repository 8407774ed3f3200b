# optimizer-11: CASE did not guard a correlated subquery

**Found by** an independent test of the optimizer.

**How it showed.** `CASE WHEN quantity <> 0 THEN (SELECT sum(cost / o.quantity) ...) END` failed with 22012, also in the first retry.

**Cause.** A source evaluated the subquery for all outer values, or the subquery became a join.

**Fix.** A subquery that can fail in any way is neither unnested nor evaluated ahead if a condition guards it, or in a retry. Otherwise a
source receives only values of the operator's own input, never those from before its joins.

**Test.** `CasesTest` with `cases/guards.sql`.

**Cost.** Such a subquery runs on a node, over rows fetched by key. Not measured.
