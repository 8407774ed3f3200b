# Joins that fan out

## Problem

Four or five tables joined on composite text keys that are unique on neither side, with `DISTINCT` or `count(DISTINCT)` on top, had a p99 slowdown of 7.5 to 26 on a schema that we cannot see.
The testbed's `packages` workload has that shape: seven tables, Zipf keys, correlated key columns and 14 templates. Its plans showed two causes.

1. **A composite key was filtered by one column.** Reductions were chosen one column at a time, and a second column had to cut the rows or the work by a fifth by itself. Of `(ecosystem, package)`, all five ecosystems
   occur among the keys, so it never did. The source then read its whole table, because the index starts with the other column, and returned five to ten times too many rows.
2. **Duplicates passed through every join.** Only one member of a join could be grouped early, and only if the estimates promised to halve it.

## Composite keys

`CompositeKey` is one reduction with all equalities from one source, sent as tuples once their values have over 100 combinations. A partition column keeps its own array.
The table's tuples are estimated as the geometric mean of the bounds that statistics give: the values of one column, and the rows or combinations. The tuple has its own learned correction.
One column of a stronger composite key is not costed: on a saturated source the search still chose it, with its full scan.

## Duplicates

`Demand.distinctColumns` says that the consumer reads only some columns and ignores duplicates. It starts at an aggregate whose calls are all `DISTINCT`, `min`, `max` or Boolean,
and passes filters, projections and joins of any kind, unless they have a volatile call or a subquery. Any other operator ends it.

- A member, a join's input and a join's result are grouped by the columns that are read later. Each of those must have a type whose equal values are identical, which excludes `numeric` without a scale and floats.
- An input with no such column becomes the right side of a semi join. A later equality on one of its keys uses the other input's key instead.
- Each step is optional, so random plans and plan switches cover both forms. A plan with passes has none, since a pass cannot repeat an aggregate.

`cases/duplicates.sql`, `FanOutPlanTest` and `differential --generator fan_out` test both sides of the conditions.

## Each change by itself

Single runs on 12 cores of a shared machine. Shifting: seed 2, 217 queries in 120 s. Serial: 84 queries on quiet links. WAN bytes include about 0.4 MB/s of idle traffic, which varies.

| Build | Shifting: p50 ms | p99 slowdown | WAN MB | Serial: p50 ms | Slowest, ms | WAN MB |
|---|---|---|---|---|---|---|
| 0.3.0 | 517 | 4.5 | 177 | 592 | 1,357 | 116 |
| Before (`5b6437b3`) | 437, 477 | 4.5, 5.3 | 219, 199 | 405 | 867 | 75 |
| Composite keys only | 400 | 2.7 | 135 | 359 | 1,061 | 59 |
| Both, except the grouping of a join's inputs and the rule on single columns | 395 | 4.1 | 123 | 381 | 3,071 | 49 |
| Both | 405 | 3.5 | 124 | 368 | 640 | 41 |
| Tuples from 8 combinations on (rejected) | | | | 395 | 882 | 58 |

Composite keys bring most of the gain. Removing duplicates halves the bytes of four templates, such as `maintainer_reach` (1,212 to 460 kB) and `team_suppliers` (1,103 to 450 kB). Its effect on the p99 is within the noise.
On seed 1, with an earlier form of `maintainer_reach`, the fourth row had a p99 of 2.5 and 112 MB, against 5.4 and 158 MB before.
[The manual](../docs/benchmarks.md#joins-that-fan-out) has the alternated runs on a quiet machine. Seed 91 is missing there: 0.4.0 had 3.5 and 128 MB, and the run's timeout ended it before the new build had a result.

## Limits

One round trip to the farthest region is 180 ms, for a p99 slowdown of 1.7. A plan that reads only matching rows has dependent steps: the four of `paged_engineers` need 90 + 80 + 87 + 85 + 32 = 374 ms of propagation.
The slowest 5% now spend 287 and 343 ms there, 738 and 172 ms on transfers, 144 and 95 ms at sources, and 51 and 23 ms on nodes (seeds 92 and 93). The ones that we read were late through a slow link or a slow source.

## Wrong guesses, and what is open

- **The workload has a shorter tail than the unseen one.** 0.4.0 has a p99 of 3.5 on quiet cores, and the build before the change 9.8 on six contended ones. The gain on the other schema is unknown.
- **We did not find the change that makes 0.4.0 send more bytes than 0.3.0.** It shows here only under shifting conditions, at 10 to 23%. Without key forwarding the run took 211 MB.
  Without backup routes it took 189 MB, but 163 against 158 on seed 1. Switches to a relay, which doubles a stream's bytes, rose from 2 to 4 a run to 6 to 11; that lead is untested.
- The first version grouped a member whenever one column alone had few values. Grouping 100,000 distinct rows then took a source 345 ms instead of about 120, and with six cores the p99 rose to 13.
- A few keys still go as one array for each column, and the planner sometimes omits the index's leading column. That full scan was the slowest query of seed 2.
- `count(*)` or `sum` beside `count(DISTINCT)` keeps all duplicates. It would need a count in each grouped row.
- The estimate of a join's rows still ignores skew and correlation.
