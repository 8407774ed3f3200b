# A report's snapshot text omits a standby's running transactions (open)

**Found by** an independent check of clients' records under faults, as a lead.

**How it showed.** By `pg_visible_in_snapshot`, a report's `snapshot` includes a transaction that was running. The query's rows rightly exclude it.

**Cause.** On a standby, `pg_current_snapshot()` omits the running transactions.

**Fix.** None.

**Test.** `OpenClusterBugsTest.reportedSnapshotOfAStandbyExcludesRunningTransactions`, expected to fail.
