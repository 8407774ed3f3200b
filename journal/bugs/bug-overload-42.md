# overload-42: exclusive stages behind a source's lock make an idle node refuse queries (open)

**Found by** a test of the fix of bug-overload-31.md, which caused it.

**How it showed.** After their shape had become exclusive, 16 window queries of 0.9 s arrived within 3 s at a table that its source had locked for 4 s. Then came a query of 0.1 s that needed only other sources.

Each row is three runs on one node with three cores and a heap of 1 GB.

| Build | Refused of the 16 | Late | Longest, s | The other query |
|---|---|---|---|---|
| With the fix of bug-overload-41.md | 10, 1, 1 | 0, 0, 0 | 6.4, 11.3, 10.7 | Refused in two runs |
| Control, patched to make no stage exclusive | 0, 0, 0 | 0, 1, 1 | 14.6, 16.5, 15.1 | Answered |

**Cause.** A node's backlog includes the stages that wait for their inputs, and an exclusive one counts as taking all cores. That is right for a query that will queue behind them, but not for one that could run meanwhile. Ordinary stages have the same effect, at as many times the count as the node has cores.

**Attempt.** A build that counted a stage as exclusive only once its inputs were complete refused 15 of 48 blocked queries instead of 22, in one run. It was not kept: admission would then accept queries that later run one at a time, which is bug-overload-31.md, and three cores were too few to measure that. A refusal can be retried.

**Test.** `SiteMonitorTest.exclusiveStageThatWaitsForItsInputsDoesNotTakeEverySlot`, expected to fail.
