# sources-9: a recovery conflict ended only the exporter

**Found by** an independent test of the source connectors.

**How it showed.** Two sums of the same rows were 100 and 90 at a replica without `hot_standby_feedback`.

**Cause.** PostgreSQL lists the conflicting transactions once. A worker that imported the snapshot during the delay was not on the list, and read on after the rows were removed.

**Fix.** That of [sources-1](bug-sources-1.md): the snapshot's own connection runs every statement, so the conflict ends the statement too.

**Test.** `StandbyTest.recoveryConflictFailsAStatementThatStartedAfterIt`.

**Cost.** See sources-1.
