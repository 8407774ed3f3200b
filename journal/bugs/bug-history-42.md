# history-42: ranges of a source's view are estimated badly

**Found by** an independent check of clients' records under faults.

**How it showed.** Range queries on a source's view had a median estimate error of 37 to 61%.

**Cause.** PostgreSQL keeps no column statistics for a view, and the gateway does not sample views. The planner then uses PostgreSQL's default of 0.5% for a range: 200 rows in the test, where 10,000 qualify.

**Fix.** The import traces the plain columns of a view that returns every row of one table, and gives them that table's statistics, if the role may read them.

**Open.** Other views have none, including the filtered ones that showed the bug. A table's statistics describe the rows that such a view hides, and `EXPLAIN` would reveal them to a user who may read only the view. A sample would evaluate the view's functions, and `TABLESAMPLE` cannot bound a view's reads.

**Test.** `OpenClusterBugsTest.estimatesTheRowsOfARangeOfASourceView` failed without the fix. `estimatesTheRowsOfARangeOfAFilteredSourceView` is expected to fail.

**Cost.** An import parses each view's tree once more, and nodes hold the statistics again for each such view. Not measured.
