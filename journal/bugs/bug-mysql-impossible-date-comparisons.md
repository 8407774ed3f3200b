# Inside a barrier, a node compared 2024-02-30 like a zero date

**Found by** an independent test of the fix for [hidden rows](bug-mysql-hidden-rows.md), which had caused it.

**How it showed.** In a row filter, granted view, `OFFSET 0` or materialized `WITH`, a condition that a node evaluated, such as `day > '2024-01-15' OR f(id)`, silently lost the row of 2024-02-30. A join on a date raised 22008 for hidden rows instead.

**Cause.** Every invalid date became one marker, which preceded all dates.

**Fix.** A marker now encodes its digits (`DateMarkers`). A condition on a node rounds it to the adjacent valid instant, up for `>` and `<=` and down for `>=` and `<`, which gives the comparison of the digits. Two markers are compared directly. A function sees the nearest day of the same month, and a row that passes then fails with 22008. Raising the error before the condition was rejected: it would depend on hidden rows.

**Cost.** A node evaluates an order comparison of such a date in its private PostgreSQL. The planner no longer tries moving a barrier's join from the source to a node. Not measured.

**Test.** `MySqlPushdownTest.comparesAnImpossibleDateByItsDigitsInsideABarrier`, which was an expected failure and now compares 42 conditions with the server's own answers; `comparesAnImpossibleDateWithOtherExpressions`; `failsIfAFunctionOfAnImpossibleDateSelectsItsRow`. One case of `failsForAComputationWithAZeroDate` had expected the error for a row that its join removes; it now joins that row.
