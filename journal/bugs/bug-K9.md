# K9: DDL at a foreign table's server is not detected (open)

**Found by** a review of the definition checks.

**How it showed.** It had not been observed. In the test, a query reads one foreign table, the remote server truncates and reloads a second in one transaction, and the query then counts 0 of its 100 rows.

**Cause.** The check reads only the source's catalog. The remote snapshot predates the new file.

**No fix is possible, and one PostgreSQL shares the anomaly.** A plain `SELECT count(*)` at the source, without Crosswind, also returns 0 if it waits for a remote `TRUNCATE` and reload: `postgres_fdw` takes its remote snapshot before the lock. Locking all foreign tables first would therefore not help. The role can read the remote catalog only through foreign tables that an administrator would have to create. Reading an empty table again in a new transaction would miss remote views and partitions, which lose only some rows.

**Test.** It is [a stated limit](../review-sql-limits.md). `OpenSourceBugsTest.sourceAloneLosesTheRowsOfAForeignTableThatItsServerRewrites` shows PostgreSQL's own behavior.
