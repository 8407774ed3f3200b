# A report's snapshot text omits a standby's running transactions (open)

**Found by** an experiment for the fault checker; see testbed-fault-checker.md.

**How it showed.** By `pg_visible_in_snapshot`, a report's `snapshot` includes a transaction that was running. The query's rows rightly exclude it.

**Cause.** On a standby, `pg_current_snapshot()` omits the running transactions.

**Fix.** None.

**Test.** None; it is [a stated limit](../review-sql-limits.md).
