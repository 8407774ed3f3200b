# A vectorized engine for node stages

## Problem
Each Java operator was one thread and one spooled stage, over text. Sorts, windows, full joins and most expressions went to one backend
of the private PostgreSQL. A join of 20 GB sources ran on 1.5 of 40 cores for up to 124 s after its scans had ended.

## Design
A stage is a subtree of the algebra. Operators push batches through fused pipelines, one task for each morsel, on one pool of platform
threads (Leis et al., *Morsel-Driven Parallelism*, 2014). The stage's own virtual thread does all the waiting.

| Operator | In memory | Beyond the budget |
|---|---|---|
| Join | One shared chained table, built without locks; the smaller input if its size is known | 64 hash partitions as rows arrive, joined in parallel, up to three levels; one frequent key block by block |
| Join without equalities | Binary search of sorted points for each range, or else all pairs | Block by block |
| Grouping | A table for each task of up to 65,536 groups; other rows go to 64 partitions | The partitions spill; states never do |
| Sort | Ranges from a sample, sorted in parallel | The ranges spill and split again |
| Window | Hash partitions, each sorted and evaluated by one task | The partitions spill and split again |

Spilling only rows, never states, keeps accumulators small: they add values and merge groups, nothing else. The same two operations
give sliding window frames in linear time. What cannot be split (one window partition, one group's percentile) restarts the stage in
the private PostgreSQL, which is slower but needs no second algorithm for each function.

## Measurements
3 million orders, 3.6 million shipments and 200,000 customers, already in memory, on 8 cores of a busy machine with the launcher's JVM
options. Medians of five runs in milliseconds; DuckDB 1.5.1 computed the same queries on the same generated values.

| Query | First run | Warm | CPU | DuckDB | DuckDB's CPU | One core |
|---|---|---|---|---|---|---|
| Join, then group | 637 | 97 | 630 | 140 | 857 | 649 |
| Join of three, two text keys | 723 | 263 | 1,950 | 173 | 1,079 | 1,507 |
| Full join on text | 766 | 235 | 1,580 | 226 | 1,472 | 1,321 |
| Join, `count(DISTINCT)` | 522 | 214 | 1,460 | 196 | 1,270 | |
| Join, percentile | 884 | 241 | 1,380 | 173 | 1,049 | |
| Running sum | 814 | 133 | 850 | 235 | 1,558 | |
| 200,000 groups, top 10 | 239 | 56 | 380 | 29 | 186 | |
| Sort | 308 | 100 | 590 | 194 | 665 | |

CPU is 0.5 to 2.0 times DuckDB's, and 8 cores are 5.6 to 6.7 times as fast as one. The profile is cache misses in probes and gathers.
First runs wait for the compiler; they ran in this order in one JVM, without the node's warm-up.

## Whole queries
`control profile "whole_table.*" --seed 1` on `logistics` at scale 1, regional, after four warm-up passes. The five nodes, 20 sources and
the reference shared 8 cores of an overloaded machine; one run, in milliseconds. Every answer was correct.

| Query | Crosswind | One PostgreSQL | Roofline |
|---|---|---|---|
| `totals` | 1,912 | 3,880 | 330 |
| `distinct_counts` | 1,639 | 4,040 | 361 |
| `percentile` | 1,034 | 1,734 | 237 |
| `durations` | 1,513 | 4,708 | 462 |
| `window` | 1,008 | 1,481 | 230 |
| `partition_window` | 987 | 5,948 | 495 |
| `reconciliation` | 648 | 1,306 | 196 |
| `partitioned_join` | 687 | 1,446 | 231 |

That is 2.0 to 5.8 times the roofline, against a goal of 1.5. The warm-up passes took 0.9 to 7.8 s a query, with no trend, so the
machine's load hides the rest. With 24 shared cores and an earlier planner the same queries took 0.4 to 1.1 s; in `totals` the last
input arrived after 520 ms and the join took 119 ms. The joins of one stage build their tables one after another, so a late input
holds up the others. A join now streams its right input if the left one is complete first, which was not timed alone.

With heaps of 400 MB and 1.5 times the rows, the joins spilled and returned the same rows in each run, in 2 to 13 s. One stage restarted
in the private PostgreSQL because the check for wide rows counted garbage against a 2 MB array; it now checks only wide values. The
remaining time there was mostly garbage collection.

## Small queries
A two-source lookup costs one node 8.7 to 9.5 ms of CPU on the overloaded machine, after 16,000 lookups; the goal is 1.5. The engine is
3% of the Java samples and planning 35%. A third of all CPU is in the kernel, mostly for about 70 thread switches a query.

## Text in a linguistic collation
The first version sorted text only in the C locale. The testbed's sources use ICU, so every `ORDER BY` or `min` of text sent all its
rows to the private PostgreSQL.

| Option | Verdict |
|---|---|
| ICU4J or `java.text.Collator` | Not built. Their versions and rules differ from the server's. |
| Call the server's ICU or libc through the foreign function interface | Not built. It needs the right library for each installation, and PostgreSQL itself does not trust `strxfrm`. |
| **Let PostgreSQL rank the distinct values** | Chosen. It is exact for every deterministic collation, and costs one statement for each column. A top-N first drops rows by its leading keys. |

## Lookups beside large joins
A node on 4 cores ran two joins of 250 million pairs without pause, while `pgbench` sent 60 lookups a second, with no WAN. Two runs of
7 s each, p50 / p99 in milliseconds:

| The pool's threads | Run 1 | Run 2 |
|---|---|---|
| No join running | 12.8 / 23 | 11.7 / 21 |
| Normal priority | 25.1 / 115 | 16.9 / 42 |
| Nice 10 | 17.4 / 51 | 13.7 / 36 |
| `SCHED_IDLE` | 12.9 / 42 | 12.9 / 37 |

Lower priority restores the median but leaves p99 at 1.7 times idle; collections, of 4 to 8 ms several times a second, stop every
thread. Neither was adopted: on a machine with other busy processes, a starved thread delays every safepoint of the JVM.

A second experiment alternated the variants every 1.5 s for 130 s, so that the machine's other load hit all alike. It sent 80 six-source
lookups a second, about 1,500 for each row:

| The pool's threads | p50 | p90 | p99 | The join, s |
|---|---|---|---|---|
| No join running | 8.1 | 12.4 | 62 | |
| Normal priority | 11.8 | 22.5 | 90 | 1.47 |
| `SCHED_BATCH` with slices of 30 ms | 11.9 | 24.0 | 199 | 1.41 |
| **Nice 5** | 9.9 | 21.5 | 117 | 1.47 |
| Nice 5 and such slices | 10.0 | 21.2 | 66 | 1.37 |

Nice 5 was adopted for its median, 1.2 times idle instead of 1.5. The p99 column is the machine's noise, as the idle row shows. The p90
stays at 1.7 times idle whatever the priority, which fits the collections: 4 to 9 ms every 230 ms. A carrier thread that the JVM happens to start
from a pool thread inherits its priority until it expires.

## Equal joins starved each other
Tasks were deferred by their stage's total CPU time, up to 200 ms. With 48 clients that each ran joins of 0.4 s, every new join
overtook the older ones for half of its work: the median stage took 0.8 s and the slowest 10 s. The deferral is now a debt that waiting
repays, and a new stage is ahead only for its first 25 ms.

## What gained nothing measurable
| Change | Before | After |
|---|---|---|
| A probe loop without branches on loaded values, with keys verified in a second pass (CPU of the first three queries) | 610, 1,760, 1,640 | 630, 1,950, 1,580 |
| Transparent huge pages (the same) | 630, 1,950, 1,580 | 640, 1,800, 1,110 |

The machine's load varied more between these runs than the figures do. Huge pages may help large text joins, and are not set.
