# operations-182: two backups from before a reset led a second log

**Found by** an independent test of the fix in bug-operations-150.md.

**Symptom.** Two of five voters were restored from a log of three that predated a reset. With one intact voter up, they answered 404 for an acknowledged ID, and acknowledged a query that was later lost.

**Cause.** Positions in different logs have no order, so the intact voter counted as having no newer log, and completed the majority of configured voters.

**Fix.** A log with a higher positive ID counts as newer. IDs increase with the creation time, within the limits in bug-operations-160.md.

**Test.** `RestoredVotersTest.electsNoLeaderAmongTwoBackupsFromBeforeAResetWithMoreVoters` failed without the fix. The original case holds.
