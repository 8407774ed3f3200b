# Semi-join reductions as optional conjuncts

## Problem

A reduction sends one input's join keys to another's sources. It is the largest saving in bytes and source time,
and its safety rules are long: not through LIMIT, through an aggregate only on its keys, through a window only on
its partition, only to the nullable side of an outer join, with NULLs kept under NOT IN.

## Options

| Option | Outcome |
|---|---|
| Trace each join column's lineage down to tables, with rules per operator | Not built. It repeats the rules of filter pushdown, and the two copies would diverge. |
| Add a placeholder conjunct `x = ANY (keys of y)` next to each equality, and let filter pushdown move it | Chosen. The rules above are exactly those of an ordinary filter. Transitive reductions come from the code that copies `x = 5` across equalities. |

A plan enables any acyclic subset of the placeholders; the printer drops the others. Each one preserves the result
by itself, whatever the others have removed, so the search and a plan switch need no further checks. A comparison
with a scalar subquery is the same placeholder with another operator (`x > ANY (keys)`).

- **NOT IN** passes a row if it matches, if it is NULL, or if a key is NULL. Declared NOT NULL constraints would
  allow an anti-join instead, but a constraint dropped at a source would then change answers.
- **Integer keys take the column's type** at their producer, because a `bigint[]` against an `integer` column is
  not hashed (28 times slower). Keys out of range become NULL.
- **Composite keys** are one array per column, which passes every combination of their values. If under a tenth
  of those occur, they become one `(a, b) IN (SELECT unnest($1), unnest($2))` instead. Sending both forms, or a key
  filter next to a join with the same shipped rows, would make PostgreSQL count one selectivity twice.
- **A filter at the gateway** came later; see [its entry](planner-late-fetch-and-gateway-filters.md).

## Partitions selected at run time

With `o.branch = c.home_branch`, four of five partitions return nothing, yet the consumer waited for the farthest
(180 ms). Three templates, 17% of the mix, took 2.9 to 3.5 times their ideal.

| Option | Outcome |
|---|---|
| Report key values to the coordinator and replan | Not built: when the keys come from another region, the report and the new dispatch cost the hop that was to be saved. |
| Skip the stage at its gateway | Saves source time only; the news still has to cross the link. |
| A union stage on each consumer's node that reads the keys and waits only for matching partitions | Chosen. It needs no new message. `customer_monthly_trend` takes 122 ms, against 250 ms without pruning. |

The planner does not know which partition will be selected, so it uses the mean over random keys, and the estimate
uses the median. The estimate is therefore wrong by up to a round trip for these queries.

## Each rewrite's own gain

Freight, 20 sources, scale 0.3, five regions, BBR, one query per template, `EXPLAIN ANALYZE` with one rewrite
disabled at a time, alternated, median of 3, then weighted by the mix. The machine was shared (load about 100 on 32
cores) and the nodes ran without the C2 compiler, so differences under 20 ms are noise.

| Disabled | Mean ms | WAN kB | PostgreSQL ms | Largest change |
|---|---|---|---|---|
| nothing | 169 | 3.9 | 11 | |
| `semi_join_reduction` | 213 | 47.9 | 52 | `customer_monthly_trend` 122 to 624 ms |
| `partition_pruning` | 211 | 5.0 | 19 | `branch_revenue_by_segment` 96 to 215 ms |
| `partial_aggregation` | 169 | 10.5 | 15 | `global_revenue_report` 369 to 869 ms |
| `join_shipping` | 168 | 7.3 | 14 | `global_revenue_report` 369 to 762 ms |
| `filter_propagation` | 171 | 4.8 | 13 | `lane_rate_comparison` 144 to 229 ms |
| `join_pushdown` | 170 | 4.3 | 11 | `carrier_claim_rate` 226 to 268 ms |
| `top_n_pushdown` | 171 | 4.5 | 12 | `largest_orders` 2 to 27 kB |

Filter propagation gains little alone because a reduction replaces it at the price of one hop. Part of the gain of
reductions is that an empty key set ends the query without waiting for distant sources.
