# exactness-53: a partition guard's error was retried

**Found by** an independent test of the fix of exactness-34.

**How it showed.** A query that read a row outside its partition's values ran three times. A join could then succeed without that row.

**Cause.** The guard's 23514 counted as a domain's error in a row that a join might remove.

**Fix.** The error has a cause of its own, and such errors are not retried.

**Test.** `StageErrorTest.rowOutsideItsPartitionIsNotRetried`, which failed without the fix.

**Cost.** None.
