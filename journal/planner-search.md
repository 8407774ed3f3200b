# Searching plans in a few milliseconds

## Problem

Latency is mostly sequential WAN hops, so the best plan depends on where sources are and on what the links do now.
A reduction that adds a distant hop often loses to fetching 3,000 rows in parallel. The search runs for each query
and again at each replanning, with up to 300 sources.

## Options

| Option | Outcome |
|---|---|
| Dynamic programming over join orders | Not built. A plan here is a graph in which one key set reduces several inputs at once, and its cost is a critical path, which has no optimal substructure. PostgreSQL orders the joins within each stage anyway. |
| Generate plans and simulate each | Too slow: with 300 sources, emitting and simulating up to three finalists made one search take 35 ms. |
| Local search on a cheap model, and the simulation only for finalists | Chosen. |

The structure has two levels. A **decomposition** splits the query into fragments, with one decision per block:
which join group aggregates early, and whether the other inputs are shipped to it. Decisions are tried greedily.
Within a decomposition, a plan is a bit mask of reducers per fragment. The search adds, removes or reverses one
reduction at a time, from two starts: no reductions, and the full chain in order of selectivity. One start is not
enough, because a chain can pay only when all of it is present.

Steps are cached by a hash of their text and their inputs' hashes, so a move recomputes only its descendants. The
same hash is the stages' logical key, by which replanning finds observed row counts. Servers of similar speed behind
one gateway count as one.

The objective is the critical path, plus 0.25 of the servers' time and 0.6 of the links' time. With 0.15 for both
and a larger reward for finishing early, `order_detail` fetched all 6,000 customers although a lookup by key was no
slower. The weights are a judgement and were not tuned against a benchmark.

## Planning time

Best of 25 to 30 runs on a shared machine, parse and search together:

| Case | ms |
|---|---|
| Freight templates, 20 sources | 0.3 to 2.8; the five-table report 6.5 |
| Freight templates, 305 sources, three finalists | up to 9; the five-table report 36, which is why large plans now skip the comparison of finalists |
| The same, one finalist | up to 5; the five-table report 15 |
| 40-table join, 400 evaluations for each of 10 decompositions | 2,970 |
| The same, with a budget divided by the square of the fragments | 180 |

A cold JVM matters more than the algorithm: the mean was 61 ms over the first 31 queries, 17 ms over the next 31, and
about 10 ms until some 600, against 1.8 ms when compiled. The profile is flat: normalizing, decomposing, searching and emitting each take a fifth to a third.

## Estimation errors that changed plans

- A key under `lower()` or under the range check that narrows integers counted as 200 distinct values, the default
  for an unknown function. The planner then sent 100,000 keys that removed nothing.
- Distinct values of several partitions were combined as independent samples, which gave 67% of the rows for a
  unique key and made each join seem to multiply rows by 1.5.
- Grouping by a unique key was predicted to remove 10% of the rows, so dimension tables were aggregated in vain.

## Rewrites added after reading plans for other query forms

Predicted times on the freight catalog (scale 0.3), not measured:

| Query | Before, ms | After, ms |
|---|---|---|
| Aggregate over a join with a `UNION ALL` | 593 | 218 |
| `ORDER BY ... LIMIT` over a `UNION ALL` | 496 | 192 |
| `DISTINCT ON` over five partitions | 429 | 210 |
| `row_number() <= 2` | 567 | 335 |
| `x IN (subquery) OR ...`, with the subquery shipped | 378 | 270 |
| A `WITH` query read twice by key, copied | 222 | 188 |

Partial `variance` and `stddev` repeat the final function's arithmetic in SQL. `sqrt` picks another scale than the
aggregate does, so the root is taken with enough digits to exclude double rounding and then rounded. Floats are left
out, because a sum of squares cancels badly.

Late fetch has [its own entry](planner-late-fetch-and-gateway-filters.md).
