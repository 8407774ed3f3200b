# Overload of each resource

`bin/crosswind-testbed overload` measures the capacity for one kind of query with 18 clients, and then offers multiples of it for 15 s.
A cell passes if no node exits, every refusal has a retry hint, no accepted query fails, at most 1% of them are late, goodput is at
least half of the capacity, and nothing is refused 10 s after the backlog has drained. Late means beyond `max_queue_ms` plus twice the
estimate, as the client timed it. Two answers of each cell are compared with one PostgreSQL.

## First run

One run at `27df1fc6`, with heaps of 1 GB. Each of three nodes had one core, the two sources shared one, and the clients and the
simulated WAN another. The rest of the machine was busy. `link` and `source_link` have 8 Mbit/s; the latter has all nodes in one region.

| Resource | Load | Accepted | Late | Longest, s | Refused | Refusals' p99, s | Goodput | Verdict |
|---|---|---|---|---|---|---|---|---|
| `heap` | 2x | 64 | 0 | 12.3 | 14 | 0.89 | 115% | Passed |
| `heap` | 5x | 64 | 0 | 18.6 | 131 | 0.70 | 142% | Passed |
| `heap` | 10x | 88 | 0 | 14.1 | 302 | 0.79 | 200% | Passed |
| `node_cpu` | 2x | 170 | 0 | 9.6 | 91 | 0.31 | 98% | Passed |
| `node_cpu` | 5x | 124 | 0 | 13.8 | 528 | 0.27 | 107% | Passed |
| `node_cpu` | 10x | 144 | 0 | 14.0 | 1161 | 0.08 | 106% | Passed |
| `private_postgres` | 2x | 56 | 0 | 4.4 | 46 | 0.71 | 85% | Passed |
| `private_postgres` | 5x | 58 | 0 | 9.2 | 197 | 0.99 | 65% | Passed |
| `private_postgres` | 10x | 35 | 0 | 14.8 | 475 | 1.66 | 79% | Passed |
| `source` | 2x | 153 | 0 | 9.2 | 54 | 0.74 | 141% | Passed |
| `source` | 5x | 140 | 0 | 9.5 | 377 | 1.13 | 122% | Passed |
| `source` | 10x | 163 | 0 | 8.4 | 872 | 0.56 | 145% | Passed |
| `link` | 2x | 477 | 0 | 9.2 | 21 | 0.85 | 129% | Passed |
| `link` | 5x | 452 | 0 | 16.0 | 793 | 1.79 | 125% | Passed |
| `link` | 10x | 414 | 0 | 12.3 | 2076 | 1.38 | 123% | Passed |
| `source_link` | 2x | 66 | 0 | 13.4 | 39 | 0.05 | 97% | Passed |
| `source_link` | 5x | 57 | 0 | 10.1 | 205 | 0.04 | 97% | Passed |
| `source_link` | 10x | 69 | 34 | 19.1 | 456 | 0.04 | 103% | **Failed** |

Where goodput exceeds 100%, the capacity was measured too low, probably on JVMs that were still compiling, and the multiples are that much
smaller: `heap` at 10x was about five times the best rate. `heap` saturated the nodes' cores as well, and most of its refusals name a node.
The failed cell is in bugs/bug-K35.md.

| Load, with three cores for all nodes and two for the sources | Result | Verdict |
|---|---|---|
| `steady`: `freight` on 10 sources and five nodes, 3,000 queries an hour for 2 minutes | None of 88 refused; median estimate error 4% | Passed |
| Three bursts of 200 of its queries that took under 0.5 s | None refused; the last answers after 4.4, 3.2 and 3.2 s | Passed |
| Three bursts of 200 `dashboard` queries | 42, 13 and 0 refused, although the rest ended within 2.5 s (bugs/bug-K53.md) | **Failed** |

The overload of bugs/bug-K18.md, which hits new nodes with a mix of large queries, had 2 of 64, 0 of 60 and 7 of 66 accepted queries late in three runs: **failed**.

## Second run

At `30adc076`, after the fix of bugs/bug-K53.md, on the same cores. The other four resources were not repeated.

| Load | Result | Verdict |
|---|---|---|
| `source` at 2x, 5x and 10x | 137, 165 and 166 accepted, none late | Passed |
| `source_link` at 2x and 5x | 65 and 63 accepted, none late | Passed |
| `source_link` at 10x | 76 of 124 accepted queries were late, up to 33 s | **Failed** |
| `steady`, and three bursts of its short queries | None refused; median estimate error 4% on the steady load | Passed |
| Six bursts of 200 `dashboard` queries | None refused; the last answers after 2.6 to 3.4 s | Passed |
| The overload of bugs/bug-K18.md, three runs | 6 of 52, 1 of 63 and 2 of 56 accepted queries were late, up to 17 s | **Failed** |

## Third run

After the second fix of bugs/bug-K35.md, on the same cores of a busy machine. Only `source_link` was repeated, on one cluster.

| Load | Accepted | Late | Longest, s | Refused | Goodput | Verdict |
|---|---|---|---|---|---|---|
| 2x | 59 | 0 | 7.9 | 52 | 95% | Passed |
| 5x | 56 | 0 | 10.0 | 221 | 89% | Passed |
| 10x, three times | 54, 56, 57 | 0 | 14.2, 10.1, 9.0 | 501, 499, 498 | 97, 84, 81% | Passed |

## Fourth run

With the fix of bugs/bug-slow-start-estimates.md, before its limit was confined to a slow start, on six cores of a busy machine. `source`, `link` and `source_link` were not repeated.

| Load | Late of accepted at 2x, 5x and 10x | Goodput | Verdict |
|---|---|---|---|
| `node_cpu` | 0 of 87, 69 and 61 | 75, 69, 56% | Passed |
| `private_postgres` | 0 of 29, 36 and 45 | 136, 129, 171% | Passed |
| `heap` | 0 of 55, 0 of 50, 5 of 57 | 97, 66, 45% | **Failed** at 10x |

`steady` had no refusal and a median estimate error of 4%. Its three bursts and three of `dashboard` had no refusal, and ended after 3.0 to 6.4 s.

Without the fix, `heap` at 10x had 0 of 46 and 0 of 53 late. That run measured a capacity of 1.3 queries a second instead of 2.9, so it offered under half the load.
Its second cell reported a wrong answer 0.3 s after a timeout had begun to stop the testbed, and was not repeated.

## Sources and links after the change of the saturated rate

One run at `4d677394` (bugs/bug-history-110.md), on six shared cores of a busy machine. No accepted query was late, and all nine cells passed.

| Load | Accepted at 2x, 5x and 10x | Longest, s | Goodput |
|---|---|---|---|
| `source` | 122, 173, 163 | 14.8 | 86, 99, 110% |
| `link` | 447, 375, 355 | 20.9 | 128, 114, 116% |
| `source_link` | 58, 56, 57 | 11.7 | 88, 109, 91% |
