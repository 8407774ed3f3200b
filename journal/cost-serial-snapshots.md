# Pricing the serial statements of a standby

## Problem

With all nodes in one region, replicas [doubled the median](benchmark-release-0.4.md#three-suspected-regressions), in static and oracle plans too. The reports showed why: at a replica 180 ms away, three statements
of one level were queued for 0, 390 and 760 ms, and each spent 370 ms on the network. A standby [cannot share a snapshot](bugs/bug-sources-1.md), so a query's statements run one at a time, each with a second round trip for its check.
The cost model saw two equal servers, and sent half of the statements to the slower one.

## Options

| Option | Verdict |
|---|---|
| Pipeline the statements in the held transaction | Not built. The check needs a newer snapshot than the statement's, so it needs another connection and a round trip after the statement has ended. |
| Prefer the primary by its role in the configuration | Not built. A source's `url` can be a standby, a MySQL primary is serial too, and a slow primary must still lose. |
| **The gateway reports whether its server is serial, and the model prices it** | Chosen. The simulator queues such statements and does not divide them. The choice of a server adds one round trip for each. |

## Result

Logistics at scale 0.3 with replicas, central layout, BBR, 12,000 queries an hour for 70 s under shifting conditions; seeds 101 to 103 with 217 to 246 queries, alternately on 32 cores. No answer was wrong.

| | Before | After |
|---|---|---|
| p50 ms | 1,043, 1,082, 971 | 549, 537, 551 |
| p99 slowdown | 15.0, 11.3, 10.8 | 8.5, 6.7, 6.7 |
| Median estimate error, % | 29, 31, 27 | 7, 3, 7 |
| Node CPU s | 131, 104, 108 | 88, 80, 84 |
| Abandoned source time, % | 28, 6, 20 | 29, 22, 26 |
| Switches to another copy | 8, 1, 5 | 21, 16, 15 |

`PlanSimulatorTest.runsStatementsOfASerialSnapshotInSequenceWithTheirChecks` and `ServerSelectorTest` hold the model to this.

## What failed

More queries now move to a replica while they run, and a quarter of the sources' time is still abandoned. The guess was that [late binding](admission-late-binding.md) does this, since it moves a query that has waited 50 ms.
Adding the serial delay to its cost changed nothing beyond the noise, in three more alternated runs: p99 slowdown 7.5, 8.8 and 7.2 without it against 7.5, 6.4 and 7.4, and 18, 36 and 14 moves against 21, 22 and 22. It was dropped.
The moves were not traced further. Without replicas, the same traces have a p99 slowdown of 4.9 to 6.6, so replicas still cost the central tail more than they gain.
