# Queries over many partitions

## Problem

The analyst workload looks up keys in tables whose partition column is not the key, so each lookup goes to every partition. With 60
sources a query has 60 to 90 statements, and with 300 about 350. On five machines, a burst of 200 took 2 to 4 s, while the four-core
gateways were 80 to 90% busy, a third of it in system calls. Their profile was flat: encoding messages 16%, sending streams 16%,
reports 10%.

The number of messages was the cause. Each of 25 statements sent its keys to five nodes and its rows to one, in 150 streams, each with
a thread, an acknowledgement, a status and a copy of the node's snapshot reports. Each finished statement sent a report, and on each
report the coordinator listed every stage's producers, which is quadratic.

## Options

| Option | Verdict |
|---|---|
| Skip partitions by remembered key ranges | Needs a proof in the query's snapshot, which is a statement too. Not built. |
| Streams with several producers | No further stage, but retries, pauses and plan switches all address streams by producer. Not built. |
| **A stage that unites a gateway's results** | Chosen. It reads its inputs without a copy, and everything else treats it as any other stage. |
| A minimum interval between reports | In a burst a node's statements end hundreds of milliseconds apart, so it would merge few. Not built. |
| **Report when a fragment's last stage on the node ends** | Chosen. Failures and row counts out of range are still reported at once. |

Only results that are expected to be small are united, because the simulator starts an operator after its inputs and would count a
large transfer after its scan instead of beside it. That test depends on estimates, which change in a review, and a consumer's ID depends on
its inputs. Statements that are already dispatched therefore keep their form.

## Gain

One trace of five bursts of 200, five nodes, 60 sources, one run each. The two changes were not timed apart.

| Median of each burst, s | Mix | One template | Mix | One template | Mix |
|---|---|---|---|---|---|
| Before | 2.36 | 1.35 | 1.30 | 0.76 | 2.40 |
| After | 1.73 | 1.39 | 0.85 | 0.53 | 0.95 |

Three loops in the planner were quadratic in the partitions too: finding a source's tables (18% of planning with 300 sources), the
remaining fraction of a fragment, and a site's own stages in the simulator.

## Fifteen nodes

More nodes made it worse. Each gateway had only two statements of a table, so nothing was united, and one key set was 375 streams.
Three bursts of 1,000 collapsed: 888 queries were refused because the query log did not answer, and the rest took 15 s at the median.
Each coordinator had sent over 400 MB, ten times the rows of all queries.

| Cause | Change |
|---|---|
| Keys went from every statement to every node | A union in each sending region, and one in each receiving region: about 50 streams |
| A small chunk has no window. When a busy node acknowledged late, all its chunks were sent again, which made it later. | At most 16 small chunks to a node are repeated at a time |
| An unconfirmed assignment was repeated every 600 ms, and at each change of route | The interval doubles, and starts at 1.5 s when the assignment is in TCP |
| Links are measured for each pair of nodes, so in a burst one of 13 relays always looked better, often a neighbour behind the same WAN link. One node relayed 136,000 messages. | No relay in either end's region while the direct link is up: 7,000 |
| 390 threads waited up to 240 ms for the one that rebuilt the cost model | They use the previous model meanwhile |
| Cancelling one stage sent every node a new assignment, because complete transfers had left its list | Those are not compared |

| Build, one run each | Refused by the log | Median of the first two bursts, s |
|---|---|---|
| Unions at gateways only | 888 of 3,572 | 18.4; most refused |
| With regional unions for keys, bounded repetitions and the cost model | 144 of 3,572 | 8.4, 4.9 |
| With the rule for relays, and a heap of 4 GB that was touched at start-up | 0 of 2,372 | 7.0, 3.8 |

A wrong guess was that first touches of a growing heap caused the system time: touching it at start-up did not stop the collapse.

Probes and load reports had a budget for each pair of nodes, so nine pairs spent it nine times on one WAN link. They now share it.
