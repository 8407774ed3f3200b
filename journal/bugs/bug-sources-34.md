# sources-34: on a slow link, a cancellation lost a standby's snapshot

**Found by** an independent test of the fixes to the source connectors.

**How it showed.** A query whose LIMIT cancelled a scan failed with 40001 after nine retries, at 4 Mbit/s.

**Cause.** The connection was closed 1 s after the first cancellation, while buffered rows were still arriving.

**Fix.** It is closed only after 3 s without any data.

**Test.** `StandbyTest.snapshotSurvivesACancelledStatementWhoseRowsArriveSlowly`.

**Cost.** The query's next statement there waits for those rows.
