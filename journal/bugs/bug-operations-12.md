# operations-12: audit records were dropped during and after a full disk

**Found by** an independent test of the operator's procedures.

**How it showed.** Logins and the first query after the recovery had no record.

**Cause.** Logback's stream hides I/O errors, and discards the write that reopens it.

**Fix.** The node appends to the file itself, removes a partial line, and refuses the request if the write fails.

**Test.** `AuditLogTest.refusesEventsWhileTheDiskIsFullAndWritesTheFirstOneAfterwards`.

**Cost.** The file is opened for each record. A node with a full disk refuses logins and downloads.
