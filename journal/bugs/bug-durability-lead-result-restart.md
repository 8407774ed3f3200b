# durability-lead-result-restart: a restarted holder expired a result early

**Found by** an independent test, as a lead.

**Symptom.** A holder that restarted before the log had its query's end, as without a quorum, deleted the result one retention time later,
even if the query was still unfinished.

**Cause.** The set of results whose retention had not started was only in memory. A repaired copy of such a result never entered it.

**Fix.** After a restart, each result younger than two minutes is renewed until the log confirms its query's end. An older one was not
being renewed, since a restart counts for at most a minute. A repaired copy with a negative age is renewed too.

**Test.** `ReplicatedResultStoreTest.keepsAResultUntilItsQueryHasFinished`, `renewsOnlyPossiblyUnconfirmedResultsAfterARestartWithoutAQuorum`
and `renewsARepairedCopyOfAnUnconfirmedResult`.

**Cost.** A restart can keep the newest results about two minutes longer.
