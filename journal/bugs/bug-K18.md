# K18: large queries were accepted and then stalled

**Found by** an independent check of the previous release, and reproduced by an independent test of overload.

**How it showed.** Three nodes and three sources shared four cores, with heaps of 1 GB. Of 168 joins, sorts and windows of under a second that arrived at 12 a second, over 100 exceeded `max_queue_ms` plus twice their estimate.

**Cause.** Admission predicted a wait in proportion to the new query's own small stages, took the longest wait instead of the sum, and charged no CPU for transfers. Readers of sources never yielded their carrier threads, which starved the streams and delayed refusals. Late queries switched plans, which added transfers.

**Fix.** Each row adds a change, and gives the late queries of each run of that load.

| Change | Late of 168 |
|---|---|
| Limit concurrent Java stages (overload-2) | 123, 76, 59 |
| A query that produces 4 MB waits for the backlog of its sources plus that of its nodes; readers yield after each batch | 27 |
| On busy cores, transfers count as backlog, at 6 ns a byte at each end | 12 |
| The same at 15 ns, a value fitted to this load | 11, 4 |
| No reviews for timing on saturated cores | 0, 1, 7 |
| Twice the median age of the running large queries counts as a wait | 0, 2, 1, 1, 1 |

**What remains.** The last runs accepted 43 to 51 queries, so up to 4% of the accepted ones were late, at 13 to 19 s. The goal is 1%. Those that were examined arrived in the first 2 s, and later queries overtook them on links and cores. Serving streams oldest first was not tried: on a slow link it would starve short queries.

Stages beyond the cores now also queue for expiring permits (`OperatorSlotsTest`), and a node or link that is refusing counts the age of its oldest short stage as a wait. Six later runs on five cores accepted 52 to 66 queries, of which 2, 0, 7, 6, 1 and 2 were late: up to 12%. About 30 are accepted in the first 3 s, and they share the cores for 14 to 17 s, so the predicted wait at that time is too low.

On six cores, 8 of 46 accepted queries were late before the fix of bug-overload-31.md, and 8 of 42 and 9 of 35 after it: up to 26%. The longest network time of their stages had a median of 8 to 13 s.

**Failed attempt.** Half of the accepted queries switched plans, and one late query discarded 7 s of work that way, because operators run at a low priority and so do not count as saturating the cores. Stopping reviews for timing while any node refuses queries lowered that share to a third, but 1, 3, 8 and 3 queries were late. It was undone.

**Test.** `AdmissionControllerTest.refusesLargeQueriesWhoseTransfersExceedTheNodesCpu` and `refusesLargeQueriesWhileEarlierOnesAreOverdueOnBusyCores`. `OpenOverloadBugsTest.newNodeRefusesLargeQueriesAtOnceOrAnswersThemInTime` shows what remains.

**Cost.** About 70% of that load is refused; at 2 a second, none was. While four large queries saturate a coordinator, it switches plans only for wrong row counts.
