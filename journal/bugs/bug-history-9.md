# history-9: one failure repeated all work of a large HTTP result

**Found by** an independent check of clients' records under faults.

**Symptom.** After 1 MiB of result, a lost connection at one source ran every source's statement again.

**Cause.** A stored query fixed its plan as if a client had seen its rows.

**Fix.** On a failure it discards the partial result, retries only the lost stages, and writes the result again from the surviving
streams.

**Test.** `StageFailureTest.storedQueryRepeatsOnlyTheFailedSourceAfterItsFirstRows`.

**Cost.** Not measured; none is expected.
