# A union lost its order below `unnest` and `WITH`

**Found by** an independent test of the client protocols in 0.4.0.

**How it showed.** With a `UNION ALL` in `FROM` whose only sorted branch has `unnest()` in its select list, the totals row came first, and `LIMIT 3` returned other rows.
`WITH report AS (a UNION ALL b) SELECT * FROM report` returned the branches in their order of arrival, unlike the same subquery.

**Cause.** `ResultUnions` decides whether a result has the order of a union. Its search for a sorted branch stopped at a set-returning projection, and its test for `SELECT *` did not follow the scan of a `WITH` query.

**Fix.** The search passes every operator that `Orderings` says keeps its input's order, which is the test that the rest of the planner uses: also a window without keys, and a lateral join. The test for `SELECT *` follows `WITH` queries, and passes any select list, since `SELECT id FROM report` had lost the order too.

**Cost.** Such a result waits for its earlier branches, as the equivalent subquery does.

**Test.** The last three cases of `union-order.sql`.
