# switching-10: a report omitted the snapshot behind a LIMIT's rows

**Found by** an independent test of plan switches.

**Symptom.** `snapshots` lacked a source whose rows the result had.

**Cause.** A snapshot was recorded at the end of its statement, and sent with a stream's last chunk.

**Fix.** It is also recorded before the first batch, and sent with the next chunk.

**Test.** `EarlyResultTest.reportHasTheSnapshotOfAStatementThatALimitHasEnded`.

**Cost.** Not measured; none is expected.
