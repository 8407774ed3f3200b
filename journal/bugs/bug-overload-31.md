# overload-31: accepted queries ran late under an overload of the heap

**Found by** repeating `bin/crosswind-testbed overload HEAP` (admission-overload-matrix.md).

**Cause.** The query's window has one partition, which cannot spill and needs most of a node's operator memory. A node ran one such stage for each core, so they exhausted the memory together and restarted in the private PostgreSQL: 246 times in one run. Admission still counted each as 0.9 s on one of six cores. The matrix's first run passed with one core for each node, where few stages overlap.

**Fix.** After a stage has run out of memory beside another large stage, the node runs the stages with the same operators and input types one at a time, for 10 minutes. Each counts in the backlog as taking all cores. A failure of such a stage alone ends this, and its permit expires after 5 s.

Each row is one run on six cores of a busy machine.

| Build | Cores | Capacity, queries/s | Late of accepted at 2x, 5x and 10x | Longest, s |
|---|---|---|---|---|
| `d4ae4070` | Shared | 2.8 | 30 of 84, 61 of 124, 60 of 111 | 49.5 |
| With the fix of bug-slow-start-estimates.md | Shared | 3.1 | 9 of 93, 65 of 132, 30 of 61 | 47.8 |
| The same | Shared | 1.6 | 1 of 46, 9 of 45, 13 of 57 | 31.4 |
| `d95b5b17` | Shared | 2.5 | Not run, 44 of 95, 87 of 146 | 53.8 |
| `d95b5b17` | One for each node | 1.9 | 0 of 53, 0 of 41, 2 of 34 | 21.1 |
| Fixed | Shared | 3.3 | 0 of 77, 0 of 66, 0 of 70 | 16.7 |
| Fixed | One for each node | 2.3 | 0 of 54, **2 of 46**, 0 of 57 | 19.2 |
| Fixed | Shared | 3.3 | Only 10x: **4 of 77** | 22.6 |

With the fix, goodput was 91 to 104% of the capacity in those runs. `steady` and all six bursts passed without a refusal. `node_cpu`, run only at 10x, **failed** with 4 of 166 late; none of its stages ran out of memory, so the fix did not apply. The other four resources were not repeated.

**Test.** `OperatorSlotsTest.stagesThatRanOutOfMemoryTogetherRunOneAtATimeUntilThePermitExpires` and `SiteMonitorTest.exclusiveStageTakesEverySlotInTheBacklog`.

**Cost.** Such a stage waits for its complete inputs, even if it is smaller than the one that failed; see bug-overload-41.md and bug-overload-42.md. With many cores and little memory, parallel restarts in PostgreSQL may have had a higher throughput; that was not measured.

**What remains.** Of the two late queries at 5x, one had switched plans, and the other ran its window at a source for 13 s instead of 3 s. A node also learns a shape only from a failure, so its first overload can still accept too much, as `OpenOverloadBugsTest.newNodeRefusesLargeQueriesAtOnceOrAnswersThemInTime` tests.
