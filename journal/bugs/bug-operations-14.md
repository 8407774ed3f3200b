# operations-14: a backup of a single voter led a second log

**Found by** an independent test of the operator's procedures.

**How it showed.** The restored node acknowledged 96 queries alone, and the logs diverged for good.

**Cause.** A log with one voter wins without a request, so no election rule applied.

**Fix.** Such a log starts only once a majority of the configured voters is up and none knows more. If the others have a leader, it is moved aside. Gossiped versions of views and gateways are scoped by the log ID.

**Test.** `VoterChangeTest.discardsABackupFromWhenTheNodeWasTheOnlyVoter`.

**Cost.** A single voter that restarts after new voters were listed waits for them.
