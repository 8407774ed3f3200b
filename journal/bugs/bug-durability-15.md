# durability-15, history-12: voters listed an old state

**Found by** an independent test of durability, and an independent check of clients' records under faults.

**How it showed.** `running` after `succeeded`, and an empty list after a restart.

**Cause.** A voter listed its own copy of the log.

**Fix.** The leader answers, after a barrier.

**Test.** `LogRecoveryTest.listsEveryAcknowledgedQueryOnEveryVoter`.

**Cost.** One log entry and a call to the leader for each list. Not measured.
