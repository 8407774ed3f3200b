# Bursts and tails on one large machine

## Question

What bounds a burst of lookups over 60 or more sources, a refusal in a burst of 1,000, and the tail of joins that fan out?
Five nodes, their sources, the WAN and the clients saturate eight cores before the product reaches any limit of its own. One machine of 32 cores can keep them apart.

## Method

Each row has three alternated runs of 0.4.0 (`9318e663`) and of 0.5.0 on 32 cores, with every answer checked. The linked entries have the set-ups. The data is in memory, so no time is on disk, and sending was not separated from waiting.
**This is not the full size.** The [fleet of 60 sources of 20 GB](where-time-goes.md) and the growth target's 15 nodes were not run again, so that table still describes 0.4.0.

The limit is the round trip to the farthest region, 0.18 s, or a slowdown of 1.2 to 1.7 with one PostgreSQL's time. "At its CPU" is the busiest machines' CPU time over their cores, less the second of arrivals.

## The table

Times are in seconds.

| Case | Limit | 0.4.0: typical; slowest 1% | 0.5.0 | Goal | Where the time goes | Why the last were last |
|---|---|---|---|---|---|---|
| [200 pruned lookups](catalog-proof-bursts.md) over 60 sources, 12 cores | 0.18 | 0.57 to 0.81; 0.75 to 1.23 | 0.26 to 0.31; 0.35 to 0.41 | 0.4; 0.8 | Stages, mostly on the WAN, 48%; proofs 23%; planning 22%; commit 4% | Planned last, and then a round trip |
| The same on 8 contended cores | 0.18 | 1.2 to 2.5; 1.8 to 5.0 | 0.46 to 0.51; 0.75 to 1.16 | **Missed** | | |
| 4,800 tiles on 7 nodes and 200 databases | 0.18; 2.7 at the sources' CPU | 2.7 to 3.4; 4.4 to 5.3 | 2.1 to 3.2; 3.0 to 4.3 | 2.5: **missed** | Proofs at saturated sources 67%, stages 21%, planning 8% | 2.3 to 3.4 s in a source's queue |
| The same with the leader killed | One election more | 6.0 to 7.6; 8.5 to 9.8 | 3.7 to 3.8; 4.5 to 4.7 | 4: **missed** | 1.5 s without acknowledgements | Sent again by the dead node's clients, and then that queue |
| [A refusal](admission-on-arrival.md) in a burst of 1,000 | One message | 0.55 to 6.3; 0.95 to 8.3 | 0.09 to 0.59; 0.15 to 3.6 | 0.5: **missed** | The run queue of virtual threads, on cores that are 90% busy | Judged again after their shape's first measurement |
| [200 of one report](admission-on-arrival.md#the-burst-of-200), `freight`, after a start | Slowdown 1.2; 3.0 at the nodes' CPU | 0.8 to 1.5; 1.5 to 2.0 | 0.8 to 1.0; 1.2 to 1.3 | Slowdown 4: **missed** | Nodes 88% busy, sources 77% | Arrived last, and waited for cores |
| The same, a day's join of `logistics` | 1.2; 8.9 at the nodes' CPU | 1.8 to 2.6; 2.5 to 3.9 | 1.7 to 1.9; 2.7 to 3.0 | **Missed** | Nodes 86% busy: compilers 20 to 25% of that, planning 16 to 18%, the collector 8 to 18% | The same |
| [Joins that fan out](planner-fan-out-joins.md); two runs of 0.5.0 | Slowdown 1.7 | 0.42 to 0.45; slowdown 3.4 to 3.6 | 0.40 to 0.42; 2.5, 3.4 | 4, which 0.4.0 meets on this schema too | Slowest 5%, ms: propagation 290 to 340, transfers 170 to 740, sources 95 to 140, nodes 20 to 50 | A congested link or a slowed source |
| Steady `logistics`, regional | 0.18 | 0.342, 0.352, 0.344; slowdown 2.9, 3.0, 2.6 | 0.347, 0.362, 0.345; 2.7, 3.0, 2.3 | Median at most 5% more | [Dependent round trips](latency-bounds.md) | |
| [The same, central](latency-central-tail.md) | 0.18; slowdown 1.6 | 0.432, 0.550, 0.421; 4.7, 5.2, 3.5 | 0.442, 0.572, 0.432; 4.4, 7.5, 3.8 | 3.2: **missed** | Slowest 5%: propagation and transfers 66 to 92% | Five dependent levels, or megabytes on a congested link |

## What stands in the way

- **Bursts are bound by CPU:** that of the sources for proofs, and that of the nodes for reports, where the profile is flat.
- **Steady tails are bound by dependent round trips** and by congested links.
- **Unexplained:** the central layout sent 49, 42 and 36 MB against 39, 33 and 36 in 0.4.0.
