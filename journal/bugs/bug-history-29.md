# history-29: a result expired before its query succeeded

**Found by** an independent check of clients' records under faults.

**How it showed.** `succeeded` and at once 410, after a long loss of the quorum.

**Cause.** The retention counted from the file's commit.

**Fix.** Each holder renews a new result until the log has its query's final state. A holder that restarts stops renewing. A result in the log has the log's clock, which may take up to two minutes off its retention.

**Test.** `ReplicatedResultStoreTest.keepsAResultUntilItsQueryHasFinished`.

**Cost.** One lookup in the log for each copy.
