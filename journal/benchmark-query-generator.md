# A benchmark that the optimizer was not tuned on

## Problem

The freight benchmark gave a p99 slowdown of 1.6, and another freight workload 9.3 to 9.9. Of its 30 templates, 22 filter or
join on the partition column, all recur, and none starts from a LIMIT, a function, an array or a recursion. A plan that read a
whole table for such a query cost nothing in that benchmark.

## Options

| Option | Outcome |
|---|---|
| More hand-written templates | Rejected. Each would be fixed by a rule for it, and a repeated shape hides first-run errors. |
| The differential generator with larger tables | Rejected. Its queries are not selective, and no analyst would write them. |
| Anchors, join paths and forms, composed at random over a described schema | Chosen. 37 forms make 76 templates on any schema whose foreign keys form a tree. It was written before the optimizer that it measures. |

A query's shape and its literals come from separate generators. Half of a template's queries use its fixed shape seed, and the
others a new one. The benchmark does not trust that: it removes the literals from each text and counts what it has not sent
before. That was 45 to 55% of the measured queries.

## Making sizes comparable

The work check needs the same query to select the same rows at both sizes.

| Growth | Outcome |
|---|---|
| More rows a day, more orders a customer | Rejected on paper: nearly every query would grow on one PostgreSQL too, and be skipped. |
| One Zipf ranking over ten times the customers | Rejected on paper: the busiest customer's orders grow 3 times. |
| Older history, and more blocks of master data, each with its own ranking | Chosen. Events are numbered from the newest, so the small data set has the keys and times of the large one's last days. 76% of the queries read the same pages on one PostgreSQL. |

Pages and rows are read from `pg_stat_statements` at the sources, so the check works for any engine and needs no report from it.
`pg_statio_user_tables` would include cancelled statements, but a backend flushes it at most once a second.

## First records

Scale 1, 10 sources, shifting conditions, one run each, two fleets side by side on 32 cores with 6 cores for each engine. Release
`35b1905` got 9,000 queries an hour (285 queries). Trino got 3,000, and its figures omit the 19 to 22% of them that it rejects or
answers differently.

| Schema | `35b1905`: p50 s, p99 slowdown, failed or refused | Trino 476: p50 s, p99 slowdown, timeouts |
|---|---|---|
| Logistics | 2.25, 240, 5 | 5.6, 240, 3 of 76 |
| Logistics, central layout | 30.2, 240, 67 | |
| Logistics, scale 0.1 | 0.39, 6.1, 0 | 2.5, 74, 0 of 76 |
| Logistics, capped disks, 3,000 an hour | 0.72, 26, 0 | |
| Manufacturing | 0.86, 63, 0 | 6.3, 240, 28 of 78 |
| Healthcare | 2.61, 240, 33 | 18.2, 303, 31 of 74 |

The host delayed the two scale-1 logistics runs of `35b1905` by 1,003 core-seconds. With 20 sources and 8 cores, on a shared
machine, it had a p50 of 0.61 s and a p99 slowdown of 61.5. Its work check passed 52.6% of 1,000 queries.

## What failed

- Trino at 9,000 queries an hour: 295 of 350 queries failed. Its whole-table reads filled the links with 6.7 GB, so it is measured at a third of that rate.
- The warm-up's eight clients all ended up waiting for slow queries, and ran 38 queries in 30 s. A warm-up query is now cancelled after 4 s.
- The roofline divided one PostgreSQL's whole time among all sources, although one source may hold the largest table alone. It now
  takes each table's scan time and pages from that server's `EXPLAIN ANALYZE`. Where that plan reads a whole table needlessly, the roofline is too high.

## What it found in the optimizer on the algebra

Same fleets. `c684e9a` ran alternately with the baseline `18a81c0` at scale 0.2 and 12,000 queries an hour, on three seeds. The host delayed the first pair.

| Commit | p50 s | p99 slowdown |
|---|---|---|
| `18a81c0` | 6.15, 0.62, 0.53 | 240, 17.3, 11.4 |
| `c684e9a` | 0.37, 0.35, 0.36 | 3.5, 4.9, 5.4 |

Its tail was recursion and correlated subqueries with a LIMIT over a join. After both were changed, `b346a4f` gave the latencies and
the work check in docs/benchmarks.md. That page's whole-table and oracle figures are from `c684e9a`, and its link errors from `e9755c0`.

The first version, `e5f334b`, ran once against `35b1905`, one query at a time. Of 22 TPC-H queries at scale 0.2, four were over 1.2 times slower (7: 516 to 2,036 ms,
18: 535 to 1,438, 20: 240 to 349, 21: 845 to 1,150), and so were three of 30 freight templates. That was not repeated after the fixes.
No TPC-DS timing finished. An oracle run in the central layout with replicas exceeded its time limit.

Many queries of the work check grow 1.5 to 2 times and fetch about the same rows. The likely cause is that a partition's index gains a level between
the two sizes, which the larger index of one PostgreSQL does not. This was not confirmed.

## After key transfer through `= ANY (ARRAY(SELECT ...))` on `varchar`

`2d76cc2`, one run each, on a machine that also ran the tests (load 30 on 32 cores).

- Manufacturing, seed 1, 45 s: p99 slowdown 4.5 over 100 queries. `b346a4f` had 26.6 over 79 queries, because that form read whole tables.
- TPC-H at scale 0.2 against `35b1905`, in ms. Slower by over 1.2 times: 3 (392 to 479), 7 (524 to 809), 15 (291 to 405), 18 (602 to 1,125),
  19 (226 to 289) and 22 (290 to 370). Faster by over 1.2 times: 8 (456 to 298), 9 (811 to 411), 10 (521 to 414) and 13 (537 to 315).
  The causes were not examined.

## Single runs at scale 1 before packed rows

p99 slowdown of 100 queries, seed 1, two fleets side by side: logistics 2.7, central 9.2, manufacturing 4.5, healthcare 8.5, and 9.4 with 100 MB/s disks (28 queries).
Other seeds gave the same code 16 to 25 in the central layout, so seed 1 was a mild one.
