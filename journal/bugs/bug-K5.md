# K5: a completely answered query ended as `failed`

**Found by** the fault checker, and again in 3 of 2,023 queries by an independent check of clients' records under faults.

**Symptom.** A SQL client had all rows, its coordinator failed within a second, and the ID was `failed`.

**Cause.** The outcome was committed after the client's answer. A message to the leader and an unsynced file only narrowed the
window.

**Fix.** The end of the result waits for the commit, and is an error if the log has another outcome. The reverse remains possible,
as in PostgreSQL: a client that loses its connection may have a `succeeded` ID.

**Test.** `StageFailureTest.answerAfterTheQuorumHasDrainedIsCompleteOnlyOnceTheLogHasItsOutcome`.

**Cost.** Each SQL query ends one commit later, which is a round trip to the leader and from there to a second voter. Without a
quorum it waits up to its timeout. Not measured.

**Later.** Most answers now wait for a mark that overlaps execution instead; see [the final commit](../cluster-finishing-record.md).
