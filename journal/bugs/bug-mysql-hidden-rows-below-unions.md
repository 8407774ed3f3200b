# An error revealed a hidden MySQL row below `UNION ALL` or `DISTINCT`

**Found by** an independent test of the fix for [hidden rows](bug-mysql-hidden-rows.md).

**How it showed.** A granted view filtered a union or a `DISTINCT` of a MySQL table by another source's rows. `WHERE salary = N` failed with 22008 or 22021 exactly if the hidden row with an unmappable value matched.

**Cause.** Markers passed only conditions and projections, so the check ran below the view's filter.

**Fix.** Markers pass `UNION ALL`, and grouping keys, since distinct dates now have distinct markers. They also pass a sort, window or `DISTINCT ON` that does not read them. If the view itself computes with the value or sorts by it below its filter, the error remains: a view's own expressions can fail on a hidden row in PostgreSQL too.

**Cost.** None known.

**Test.** `MySqlPushdownTest.raisesNoErrorForAHiddenRowBelowASetOperationOrGrouping`.
