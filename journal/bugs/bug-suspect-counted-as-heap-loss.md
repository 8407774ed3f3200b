# Two wrong suspicions moved a query's joins into PostgreSQL

**Found by** a review of the design.

**How it showed.** In a test of the dispatcher: after two healthy workers had been replaced in turn, the assignments asked for the slow, isolated execution of large stages.

**Cause.** Each replaced node counted as one whose heap the query may have exhausted.

**Fix.** A node that was only suspected counts until the same process answers again. It must count meanwhile, because a full heap first shows as missed heartbeats.

**Test.** `ExecutionLivenessTest.countsASuspectedNodeAsLostOnlyUntilItAnswersAgain`.
