# Open: results for which one PostgreSQL has two answers

**Found by** a review of the documented limits.

Each was run again on one PostgreSQL and on a node. None is refused: the refusal would catch the ordinary query, whose answer is one that PostgreSQL gives too.

| Difference | One PostgreSQL | Expected failure |
|---|---|---|
| A sorted subquery's order across a join | Loses it under a merge join | `SubqueryOrderTest.keepsTheOrderAcrossAJoin` |
| A constant `ROLLUP` key over no rows | 15 and 18 disagree | `IsolatedCasesTest.constantRollupKeyOverNoRowsMatchesPostgres18` |
| A NULL parameter in a repeated `ROLLUP` key | Its generic and custom plans disagree | `PlanDependentResultsTest` |
| Identity values after a failed write | Consumes none if the query sorts | The same |
| A prepared `timestamptz` literal after `SET TimeZone` | Parses it again after any invalidation | The same |
| The sign of a NaN | Loses it in a dump and through `postgres_fdw`, as its text has none. Not run. | The same |
| A view's row type that is named in a string | Looks it up for each row | `ViewRowTypeTest.keepsAViewThatIsNamedOnlyInAString` |

`PlanDependentResultsTest.postgresHasTwoAnswers` and `SubqueryOrderTest.postgresLosesTheOrderAcrossAMergeJoin` show PostgreSQL's side.
