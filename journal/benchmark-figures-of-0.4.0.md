# Figures of 0.4.0

These were measured on builds of 0.4.0, which each section names, and have not been repeated since. They use the [method and shell functions](../docs/benchmarks.md#method) of the manual; `../old` is 0.3.0 (`06f1b9d1`).

## Latency

Logistics, seeds 81 to 83, 2,210 queries in each layout. **All four goals are missed.** The median is mostly dependent round trips: one table's keys come from another region.

| Layout | Version | p50 ms: all (runs) | p99 slowdown: all (runs) | Failed or refused | WAN MB | Node CPU s |
|---|---|---|---|---|---|---|
| Regional; goal 280 ms and 2.0 | **0.4.0** | **349** (352, 344, 353) | **2.7** (2.7, 2.5, 3.0) | 0 | 640 | 560 |
| | 0.3.0 | 439 (460, 426, 430) | 3.9 (3.9, 3.4, 4.3) | 0 | 639 | 503 |
| | First working | 6,081 (6,267, 9,081, 1,650) | 240 | 108 | 5,446 | 1,807 |
| Central; goal 400 ms and 4.5 | **0.4.0** | **474** (476, 471, 474) | **6.4** (9.0, 6.2, 5.4) | 0 | 419 | 587 |
| | 0.3.0 | 591 (601, 594, 575) | 32 (24, 40, 16) | 8 | 1,523 | 619 |
| | First working | 55,063 (48,420, 60,000, 52,153) | 240 | 523 | 16,530 | 1,530 |

The first working version ran beside the others, on traces of 120 s (1,244 queries). This rate overloads it, and 240 is the score of a failure. The host was contended in 0.3.0's first run.

| 0.4.0: p50 ms; p99 slowdown | Lookups | Days | Months | Whole tables (16) | First runs |
|---|---|---|---|---|---|
| Regional | 342; 2.5 | 354; 2.4 | 506; 4.6 | 926; 1.9 | 344; 2.5 |
| Central | 455; 5.7 | 476; 5.2 | 838; 11.3 | 3,026; 6.4 | 478; 5.7 |

```sh
run $mix $bbr --duration-s 208 --seed 81 --engine regional:home=../old:name=old,regional    # or central
```

### Estimates

| Median error in those runs, % | All | Goal | 0.3.0 | Lookups | Days | Months | Whole tables |
|---|---|---|---|---|---|---|---|
| Regional | 3.8 | 10 | 4.1 | 3 | 5 | 12 | 25 |
| Central | 3.7 | 15 | 10.1 | 3 | 5 | 19 | 40 |

Estimates miss by more in [bursts](#many-sources), and on the [fault check's](#faults) workload.

## Other schemas and deployments

Build `52fb55ad`, seeds 71 to 73, 586 queries. Each cell has p50 in ms, then p99 slowdown: all (runs).

| Deployment | 0.4.0 | 0.3.0 | Goal |
|---|---|---|---|
| Manufacturing, regional | 375; 5.0 (5.6, 4.1, 3.4) | 465; 4.0 (3.0, 5.3, 4.0) | p99 of 3: **missed** |
| Two of those seeds again, on `11902cd3` | 370, 408; (2.7, 4.1) | 452, 509; (3.7, 5.7) | |
| Healthcare, regional | 362; 5.3 (3.8, 4.1, 6.0) | 465; 6.4 (5.8, 5.1, 6.4) | p99 of 3: **missed** |
| Logistics, central, CUBIC at the sources | 466; 6.6 (5.4, 5.9, 10.0) | 567; 36 (18, 36, 46) | 420 (**missed**); 7 |

| 444 queries of logistics | Result | Goal |
|---|---|---|
| Five of ten sources on MySQL, regional | p50 364 ms (365, 367, 359), p99 slowdown 3.4, estimate error 4.3% | 1.3 times the next row; 30% |
| All ten on PostgreSQL | p50 353 ms (345, 358, 352), p99 slowdown 2.6, estimate error 3.6% | |
| Source CPU without shifting, regional | 15, 12 and 13 s; 0.3.0: 17, 10 and 15 s | At most 20% more in all |
| The same, central | 18, 12 and 17 s; 0.3.0: 29, 25 and 31 s | The same |

```sh
run $mix $bbr --duration-s 60 --seed 71 --workload manufacturing     # or healthcare
run $mix --duration-s 60 --seed 71 --engine central                  # CUBIC
run $mix $bbr --duration-s 45 --seed 71 --scenario steady            # source CPU
wide() { bin/crosswind-testbed benchmark --source-cores 0-9 --engine-cores 10-15 $bbr "$@"; }
wide --scale 0.3 --rate 12000 --warmup-s 20 --sources 5 --replicas --duration-s 70 --seed 101 --engine central
wide $mix --sources 10 --mysql mysql --duration-s 45 --seed 71       # after scripts/setup --tests
```

## Trino

Trino 476 had 8 cores in us-east, table statistics, cached metadata, large dynamic filters and PgBouncer. Build `9318e663` ran beside it on the same traces, at 3,000 queries an hour.
The table omits the queries that Trino rejects as PostgreSQL syntax or answers differently. Neither had a timeout; Trino's p99 was 51 to 56 s.

| p50 ms; p99 slowdown | Queries | Trino | Regional | Central | Trino over regional; over central |
|---|---|---|---|---|---|
| Logistics, three runs | 190 of 252 | 4,018; 190 | 353; 3.0 | 461; 5.9 | 11x, 63x; 9x, 32x |
| Manufacturing, one run | 74 of 104 | 3,872; 202 | 359; 2.7 | 518; 11.1 | 11x, 76x; 7x, 18x |
| Healthcare, one run | 70 of 104 | 7,610; 222 | 344; 5.2 | 529; 27.8 | 22x, 43x; 14x, 8x |
| Whole tables at scale 1, geometric mean, one run | 10 of 16 | 6,867 | 777 | 1,255 | 9x; 5x |

The goal of 20 times holds for the regional tail, and for the central tail of logistics. It is **missed** at most medians. Trino's medians on logistics were 6.7 (on a contended host), 2.9 and 3.8 s.

```sh
mvn dependency:copy -Dartifact=io.trino:trino-server:476:tar.gz -DoutputDirectory=/tmp
tar -C /tmp -xzf /tmp/trino-server-476.tar.gz                  # Trino also needs /usr/sbin/pgbouncer
bin/crosswind-testbed benchmark --sources 5 --source-cores 0-4 --engine-cores 5-12 --scale 0.5 $bbr --rate 3000 --duration-s 100 \
  --warmup-s 50 --seed 61 --engine trino:home=/tmp/trino-server-476,regional,central --output target/trino
bin/crosswind-testbed compare --supported target/trino/*seed61.json
```

## Whole tables

Scale 1, regional, undisturbed; geometric means of 16 queries in ms, one figure for each run. The roofline is one round trip plus the busiest resource, for the work of one PostgreSQL's plan.
The first run of each row is `3ea76a4e`, which ran before 0.3.0 while another fleet was loading. The others are `11902cd3`.

| Schema | 0.4.0 | 0.3.0 | One PostgreSQL | Times the roofline (goal 1.5: **missed**) |
|---|---|---|---|---|
| Logistics | 979, 771, 808 | 801, 863, 936 | 1,529, 1,820, 2,817 | 3.0, 2.3, 1.9 |
| Manufacturing | 1,242, 986 | 959, 934 | 2,358, 2,323 | 3.1, 2.6 |
| Healthcare | 1,275 | 1,220 | 1,655 | 3.7 |

```sh
run $bbr --scale 1 --warmup-s 25 --scenario serial --serial-count 2 --template 'whole.*' --seed 64
```

## The gain of adapting

Static plans have `live_costs` and `reoptimization` off. The [oracle](../docs/cost-model.md#the-oracle) is the same optimizer with the true rows and
conditions. Build `3ea76a4e`, logistics with replicas, three seeds, 391 queries.

| p99 slowdown | Static | Adaptive | Oracle | Share of its gain | Speed-up (queries) | Abandoned bytes; source time |
|---|---|---|---|---|---|---|
| Regional | 3.0 | 3.1 | 2.8 | **None** | **1.7x** (3) | Under 0.1%; 0.2% |
| Central | 20.9 | 13.7 | 12.5 | 85% | **1.4x** (82) | **0 to 9%; 23 to 43%** |

The speed-up is the median over static plans of a second or more that the oracle beats by 1.5 times. The goals are 80% of its gain, a speed-up of 2 and 2% of abandoned work; bold figures miss them.

```sh
wide --sources 5 --replicas --scale 0.5 --rate 15000 --duration-s 32 --warmup-s 12 --seed 41,42,43 \
  --engine central:live_costs=false:reoptimization=false:name=a,central:name=b,central:oracle=true:name=c
bin/crosswind-testbed compare --gain target/benchmark/[abc]-shifting-seed4?.json
```

### Wrong guesses

`bin/crosswind-testbed switches --at 15 --mode ADAPTIVE,STATIC`, with and without `--replica`, disturbs a running query. One run each of an earlier build, on a busy machine:

| Seconds | Undisturbed | Adaptive | Static |
|---|---|---|---|
| The source turns 4x slower; a replica | 2.2 | 3.7 | 7.0 |
| The same with `--length 30` | 33 | 36 | 105 |
| The source turns 12x slower; no replica | 1.4 | 9.8 | 9.0 |
| The link drops to 2%, with loss; a replica | 1.4 | 3.7 | Over 25 |
| The same; no replica | 0.65 | 3.1 | 9.2 |

## CPU and exports

Build `3ea76a4e`, three runs beside other fleets; every goal is **missed**. Lookups: three secured nodes on 8 cores, 8 clients, the last of five rounds, with the compilers and the private PostgreSQL.
Exports: 10 million rows from five regions, with 9 cores for all nodes.

| | 0.4.0 | 0.3.0 | Goal |
|---|---|---|---|
| Two-source lookup, CPU ms | 4.7, 5.7, 4.9 | 5.7, 6.0, 6.8 | 1.5 |
| The same over HTTPS | 7.9, 7.7, 7.3 | 7.0, 7.9, 8.7 | 4 |
| Wire protocol export, s | 3.1, 2.9, 3.4 | 3.6, 3.1, 3.2 | 1.2 to 1.5: 80% of the client's path |
| HTTP export, s | 5.9, 6.5, 6.5 | 6.1, 7.2, 6.6 | 3.1 to 3.5: 80% of the second copy's link |
| JDBC export on new nodes, s | 14.7, 8.1, 7.6 | 9.4, 7.5, 7.9 | None; one PostgreSQL takes 7.9 to 8.8 |

```sh
.tools/python/bin/python3 scripts/measure-isolation lookup_cpu=8    # CROSSWIND=../old/bin/crosswind for 0.3.0
bin/crosswind-testbed export $bbr --repeats 1 --launcher ../old/bin/crosswind,bin/crosswind
```

## Overload

`bin/crosswind-testbed overload LOAD` on `11902cd3` (`node_cpu` on `a7781626`), with one core for each of three nodes. No accepted query below exceeded `max_queue_ms` plus twice its estimate.
Goodput above 100% means that the capacity was measured too low, so the true multiple is smaller.

| Load | Accepted | Longest, s | Goodput, % of the capacity | Refusals' p99, s (goal 0.05: **missed**) |
|---|---|---|---|---|
| `node_cpu` at 10x, three runs | 157, 164, 130 | 11.2 | 134, 139, 128 | 0.07 |
| `source` at 10x | 119 | 9.4 | 120 | 0.07 |
| `link` at 10x | 409 | 16.6 | 107 | 0.62 |
| `heap` at 5x | 71 | 19.0 | 190 | 0.23 |
| `source_link` at 5x | 129 | 16.1 | 117 | 0.15 |

When nodes, sources and clients share a few cores, up to 8 of 72 accepted large queries were late in runs of earlier builds (goal 1%: **missed**).

## Faults

A recorder outside the testbed checked clients' histories against the [guarantees](../docs/guarantees.md), on `e8e032ee` and `6a934bce`: four runs, 97 faults, 3,837 queries. `bin/crosswind-testbed faults` runs a similar check.

| Check | Result |
|---|---|
| Wrong answers, lost queries, leaked rows | None |
| Slowest query | 51 s |
| Violations | One statement still ran 1.5 s after its query's end; two timeouts fired late on paused coordinators; one source had 25 of 24 connections for about 2 s |
| Median estimate error without faults | 35% (goal 30%: **missed**) |

`bin/crosswind-testbed soak --duration-s 3600` **failed** on `5b240fc5`, with 30,255 correct answers and no error. From the second quarter to the last, three nodes' disk use grew from 304 to 399 MB.
The cause is very likely the [query history](../docs/operations.md#query-history), which grows until `limits.history_max_mb`. Heap went from 247 to 263 MB, and file descriptors and threads were constant.

## Separate machines

Virtual machines formed five regions, 65 to 180 ms apart at 100 Mbit/s. Their coordinator lost up to half of its CPU time to its host. Each figure is one run.
Sources of 200 GB are **extrapolated**: lookups should take the same time, and scans ten times as long.

### Large sources

Sixty sources of 20 GB (2 cores, 8 GB of memory, 250 MiB/s) and five nodes of 4 or 8 cores; build `8f6be87e`. The mix ran at 3,000 queries an hour under shifting links and load.
0.3.0 ran second, with colder caches at the sources.

| Seconds: p50; p99 | Roofline | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Lookup | 0.19 to 0.25 | 0.26; 0.69 | 0.32; 0.83 |
| Lookup over 60 sources | 0.25 | 0.31; 1.2 | 0.41; 1.9 |
| Day | 0.3 | 0.48; 1.1 | 0.53; 1.4 |
| Day over 60 sources | 0.35 | 1.2; 1.7 | 1.3; 3.8 |
| Month | 2.4 | 2.9; 8.2 (5.7; 15.4 with cold caches, on `9318e663`) | 6.2; 91 |
| Whole table | 73 | 112; 158 | 112; 156 |
| A burst of 200 | | 1.2 | 1.2 |
| Its days over 60 sources | 0.35 | **6.0; 6.8** | 3.0; 3.5 |
| Bursts on restarted nodes: p50 of three | | **2.7, 1.6, 4.0** | 1.9, 1.3, 2.3 |
| Whole-table join, alone | 73 | 85 | |
| Export of 16 million rows; its first row | 27 | 41; 2.1 | |
| Integer-key join over 1.2 TB | 125 | 174 | |
| Text-key join over 1.2 TB, in three passes (another build) | | 1,032, estimated at 545 | |

The bold rows are slower than 0.3.0. A scan waits for its slowest source.

### Many sources

Fifteen nodes of 8 cores and 1,000 small databases on 20 servers, without shifting; build `6a934bce`. 400 users sent 300,000 queries an hour, and bursts of 4,800.

| Run | Steady: p50, p99 in s; p99 slowdown (goal 3) | Burst: p50, p99 in s | Refused beside the bursts |
|---|---|---|---|
| First, with an unexplained stall of 6 s | 0.27, 3.1; 12.5 (**missed**) | 5.0, 6.3; then 2.7, 3.7 | 120 |
| A coordinator killed 1 s into the burst | 0.31, 1.6; 6.4 | 7.0, 8.8 | 25 |
| Last | 0.27, 0.70; 2.8 | 2.8, 3.5 | 0 |

Estimates missed by 7 to 13% outside bursts, and by 38 to 88% in them. Control traffic and probes took 1.5% of the busiest link (goal 1%: **missed**).
