# history-28: admission ignored the copy of an HTTP result

**Found by** an independent test of the core under faults.

**How it showed.** On links of 4 Mbit/s, 40 of 40 exports of 4 MB were accepted, and the slowest took 170 s.

**Cause.** The second copy is no part of the plan, so no link was charged for it.

**Fix.** A stored query is charged for the link to the nearest node of another region. Of 20 exports, 6 were then accepted, and the slowest took 13 s. A query that is taken over is not charged.

**Test.** `AdmissionControllerTest.refusesStoredQueriesWhoseCopiesSaturateALink`.

**Cost.** A node accepts at most three concurrent exports whose copies each need half of `max_queue_ms` or more.
