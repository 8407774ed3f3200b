# Runs on separate machines with the previous release

These are the figures of `35b1905` and its predecessors, as its sizing guide gave them. The runs with 20 GB sources under
concurrent load are in [source-scan-schedule.md](source-scan-schedule.md).

## What was run

| Size | Status |
|---|---|
| 60 sources, 400 users, 3,000 queries an hour, 30 minutes, both layouts | Run |
| 30,000 an hour with bursts of 1,000 and 4,000 connections | Run for 5 minutes |
| 300 sources | Run with small sources, for 80 s |
| Five sources of 20 GB with 8 GB of memory each | Run, one query at a time |
| Two hours of load | Run on one machine, with three nodes and ten small sources |
| Sources of 200 GB | **Extrapolated**; see [below](#sources-of-200-gb) |
| Large sources under concurrent load; replicas or TLS on separate machines | **Not run** |

Each node had its own virtual machine (AMD EPYC, 4 GiB per core). The machines differed in speed by up to a factor of two, and their
network ran through tunnels that use their cores. Each figure is from one run.

Five regions were 65 to 180 ms apart, and about 3 ms inside, with an MTU of 1500 and 100 Mbit/s from each machine to each other region.
The 60 sources held the freight data set at scale 1, 11 million rows in all, in memory. Each had one core's quota, with 12 sources
on 8 cores, and was four times slower for a fifth of the time. Nodes had `-Xmx8g`.

## Load

For 85% of each run, one of the four links of the clients' region had 5 to 20 Mbit/s, 0.5 to 1% loss and a longer delay.
Slowdown is defined in [Benchmarks](../docs/benchmarks.md). *Steady* leaves out the bursts and the 10 s after each begins.
Every answer was compared with the reference. None was wrong, and no query failed or was refused.

| Run, with 400 users | Part | Queries | p50 | p99 | p99 slowdown | Median estimate error |
|---|---|---|---|---|---|---|
| 5 nodes, regional; 3,000 an hour and six bursts of 200; 30 min; `e104fac` | All | 2,670 | 0.22 s | 1.14 s | 4.6 | 9% |
| | Steady | 1,427 | 0.21 s | 0.57 s | 2.0 | 4% |
| | Bursts | 1,200 | 0.28 s | 1.29 s | 5.2 | 24% |
| 3 nodes of 8 cores, central; the same load and commit | All | 2,670 | 0.26 s | 1.71 s | 6.7 | 12% |
| | Steady | 1,427 | 0.22 s | 1.81 s | 6.4 | 6% |
| | Bursts | 1,200 | 0.31 s | 1.70 s | 6.7 | 22% |
| 15 nodes; 30,000 an hour and five bursts of 1,000; 4,000 connections; 5 min; `de254d0` | All | 7,453 | 1.14 s | 5.79 s | 23.1 | 24% |
| | Steady | 2,072 | 0.21 s | 0.59 s | 2.0 | 4% |
| | Bursts | 5,000 | 1.89 s | 5.87 s | 23.5 | **33%** |

A burst arrives within one second. One of 1,000 drained in 4 to 7 s.

**Control traffic** is everything but rows: heartbeats, probes, the query log, assignments and progress reports. The figures are
`crosswind_link_sent_bytes_total{kind="control"}` plus `crosswind_link_probe_bytes_total`, summed over the nodes of two regions.
The busiest link was the one from the log's leader to another voter.

| Run | Busiest link, mean | Of 100 Mbit/s | Busiest 10 s |
|---|---|---|---|
| 5 nodes, 3,000 an hour | 49 kbit/s | 0.05% | 0.5% |
| 15 nodes, 30,000 an hour and a burst of 1,000 each minute | 1,021 kbit/s | **1.0%** | 3.1% |
| 15 nodes, 300 sources, 30,000 an hour | 687 kbit/s | 0.7% | 0.8% |

The part that belongs to queries does not shrink on a congested link. At 3,000 an hour the mean was about 0.5% of the congested rates
above, and a burst takes more than 1% of them. In the central layout, idle sources exchanged at most 28 kbit/s with the nodes for each
region; its share under load was not separated from the rows.

**Capacity** (`e6149a1`, steady links). Clients ran the freight mix in a closed loop through three coordinators of the 15 nodes, for 25 s.

| Clients | 100 | 300 | 600 |
|---|---|---|---|
| Queries a second | 277 | 389 | 463 |
| p50, p99 | 0.24 s, 2.4 s | 0.42 s, 8.8 s | 0.90 s, 5.5 s |
| Refused | 0 | 0 | 362 |

That is over 30 times the 30,000 an hour. The sources limit it: every refusal named `billing`, which has one core, and the three source
machines that were sampled were 65 to 83% busy.

**Scaling** (`e6149a1`), for a join that is evaluated on the nodes, with 16 clients and 4 cores for each node, for 20 s:

| Nodes | 3 | 5 | 10 | 15 |
|---|---|---|---|---|
| Queries a second | 65 | 107 | 184 | 280 |
| Of linear | 100% | 100% | 86% | 87% |

Every answer of the capacity and scaling runs matched the reference.

## 300 sources

Commit `e6149a1`, 15 nodes, scale 0.3, steady links and sources. At 30,000 queries an hour, 638 queries were correct, with a p99 of
0.30 s and a median estimate error of 3%. Probes took 0.4% of a core at the median source and 0.7% at the busiest.

| Planning, from `crosswind_query_planning_seconds`, on a warm node | Plans | p50 | p99 |
|---|---|---|---|
| A join of six sources | 1,939 | under 6 ms | under 20 ms (3 plans took longer) |
| The same join over all partitions, 299 sources | 357 | under 45 ms | under 68 ms |

## Failures

Commit `e6149a1`, 15 nodes, 36,000 HTTP queries an hour, four failures in a row. Every acknowledged ID was read again afterwards and
its rows compared with the reference. Of 1,989 acknowledged queries, 1,831 were correct, and 158 failed with the name of a source in the
region that was cut off. None was lost, wrong or stalled. Another 147 were not acknowledged: the client does not resubmit when a node is down.

p99 is of the queries that succeeded, for each 10 s of arrivals, so about 100 queries. It was 0.5 to 0.9 s without a failure.

| Failure | p99 during | p99 after |
|---|---|---|
| Power loss for 20 s on the log's leader, also a coordinator and gateway | 3.4 s, then 0.8 s | 2.7 s while it restarted, then 0.7 s |
| A region cut off for 30 s, with its sources, three nodes and a voter | 0.4 to 0.6 s without its sources; 13.2 s in the last 10 s, when queries that waited for them succeeded | 6.3 s, then 1.4 s |
| Power loss and restart of another voter | 2.1 s | 1.5 s, then 0.5 s |
| Power loss and restart of all 15 nodes | 8.6 s; nothing was acknowledged for about 9 s | 2.2 s, then 1.2 s |

A power loss drops the writes that were not synced.

## Sources larger than memory

Commit `a563bcc`. Five sources held 20 GB each without their indexes: 98 million orders in two, their shipments in two, and invoices
and customers in one. Each source and each of the five nodes had a machine with 2 cores and 8 GB, and nodes had `-Xmx3g`. The machines
were at three sites, 85 to 180 ms apart, with 200 Mbit/s each. Each query ran four times with new constants, starting with an empty work model.

| Query | Reads | Seconds | Estimated |
|---|---|---|---|
| `order_lookup` | One order, from five sources | 0.24 to 0.40 | 0.22 to 0.28 |
| `customer_history` | One customer's orders; one had 8,700 | 0.24 to 2.4 | 0.23 to 0.28 |
| `day_by_carrier` | 98,000 orders and their shipments | 0.54 to 0.85 | 0.54 to 0.83 |
| `month_balance` | 2.9 million orders and their invoices | 9 to 14 | 11 to 13 |
| `unindexed_filter` | Scans 40 GB, then looks up thousands of keys | 22 to 59 | 12 to 31 |
| `segment_revenue` | Aggregates 40 GB | 53 to 75 | 39 to 150 |
| `wide_key_join` | Joins two inputs of 10 GB on one node | 186 to 365 | 230 to 289 |
| `full_join` | Joins two inputs of 98 million rows on one node | 164 to 189 | 209 to 245 |

All 32 answers were right. The median estimate error was 23%, and 54% at p90; over the 20 queries that took more than 5 s, the median was
31%. No node's JVM used more than 3.4 GB. In the slowest `wide_key_join`, a node went silent long enough to be declared down, for an
unknown reason, and its scan ran again.

### Sources of 200 GB

These figures are extrapolated from 20 GB, for the same machines and disks.

| Work | Expect | Why |
|---|---|---|
| Index lookups | The same for the same number of keys | One more index level; the pages were already uncached |
| Ranges and full scans | Ten times as long: 5 minutes to scan a table, 10 to aggregate it | The disks read about 700 MB/s, and a source works on one core |
| A join of two whole tables | About 30 minutes and 64 GB of spill files | The node needs over 210 GB of free disk. `limits.query_timeout_ms` is one hour. |
| A node's memory | Unchanged | Spools and hash tables have fixed budgets |

A scan has at most 32 chunks, so a plan switch could discard up to 6 GB of reading for each running chunk.

## Two hours on one machine

`JAVA_OPTS='-XX:TieredStopAtLevel=1 -Xmx1g' bin/crosswind-testbed soak` on commit `bf699f1`, on two shared cores: three nodes, ten
sources, 8.4 queries a second, half of them over HTTP, and a result retention of 60 s. All 60,497 queries were correct.

| Peak, summed over the nodes | Minutes 30 to 60 | Minutes 90 to 120 |
|---|---|---|
| Heap after a full collection | 178 MB | 191 MB |
| JVMs, resident | 1,177 MB | 1,128 MB |
| Private PostgreSQL, resident | 178 MB | 173 MB |
| Private PostgreSQL's catalog | 99.2 MB | 99.2 MB |
| Data directories | 225 MB | 239 MB |
| Source connections | 147 | 147 |
| File descriptors, threads | 684, 206 | 671, 185 |

The run passed; it tolerates 10%. The heap follows the query log's segments in a cycle of about 100 minutes, and ended at 149 MB. The
audit log is the only thing that was seen to keep growing, as it does until it rotates.

