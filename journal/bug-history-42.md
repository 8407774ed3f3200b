# history-42: ranges of a source's view are estimated badly

**Found by** an independent check of clients' records under faults.

**How it showed.** Range queries on a source's view had a median estimate error of 37 to 61%.

**Cause.** PostgreSQL keeps no column statistics for a view, and the gateway does not sample views. The planner then uses PostgreSQL's default of 0.5% for a range: 200 rows in the test, where 10,000 qualify.

**Open.** The import and the estimator work as designed, so no fix was attempted. It needs a new source of statistics: tracing each view column to a table's column, whose statistics a role with only the view's grant cannot read, or asking the source's planner for each query.

**Test.** `OpenClusterBugsTest.estimatesTheRowsOfARangeOfASourceView`, expected to fail. The same range of the table passes.
