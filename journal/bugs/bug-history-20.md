# history-20: a wrong wall clock removed a paused coordinator's grace

**Found by** an independent check of clients' records under faults.

**Symptom.** With its clock 20 s ahead, a coordinator that paused for 6 s lost a long query to a takeover.

**Cause.** The leader subtracted the coordinator's wall time from its own to get the query's age.

**Fix.** The age is at least the monotonic time since the leader first saw the query.

**Test.** `TakeoverGraceTest`.

**Cost.** Not measured; none is expected.
