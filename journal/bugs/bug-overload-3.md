# overload-3, overload-9: idle cursors made a node refuse every query

**Found by** an independent test of overload.

**How it showed.** With 330 open cursors, refusals continued after an overload for as long as a query arrived every 3 s (overload-3). One user's 4,000 cursors made the node refuse everybody (overload-9).

**Cause.** After a refusal, all unfinished queries counted as waiting for the CPU, and each refusal prolonged that state. The limit of 4,000 queries had no share for each user.

**Fix.** Planned queries count only while the measured scheduling delay shows busy cores, and only if they have an unfinished stage. One user may hold 3,000 queries.

**Test.** `AdmissionControllerTest.refusalsEndWithTheCpuSaturationAlthoughQueriesKeepArriving`, `queriesThatAwaitTheirClientsAreNoQueue` and `oneUsersOpenQueriesLeaveCapacityToOthers`.

**Cost.** One user gets 3,000 queries on a node instead of 4,000.
