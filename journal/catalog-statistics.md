# Stale and missing statistics

The import trusted `relpages` and `reltuples`, and the poll noticed only ANALYZE. A table that had grown 100-fold kept its old row count, and its
histograms lacked every recent date and key. The target: a first run within 1.5 times its time with fresh statistics, plus 0.5 s.

There are two planners to correct. Ours chooses the stages. The source's own chooses how each statement reads, and still sees the bad statistics.

## Method

`crosswind-testbed statistics --sources 5 --scale 0.5` runs one query of each of the 76 logistics templates on new nodes, once with the
error and once after ANALYZE, and checks each answer. The sources had 5 cores and the five nodes shared 3. Each figure is one run.

The command's first version computed the reference answers after the nodes of the first pass had started. That gave the pass with the error
warmer nodes: its lookups took 13 s in all, against 19 s with fresh statistics. It now computes them first.

At this size the margin of 0.5 s hides much, so the exploration used the sources' CPU time for each query: logistics at scale 1,
and TPC-H on three sources (scale 0.3) and on one (0.1). That machine was overloaded, and CPU times varied by up to a factor of 2.

## Noticing

| Witness | Finds | Misses |
|---|---|---|
| `pg_relation_size` | Growth, also after a crash | Deletes, a false `reltuples` |
| `n_live_tup` | Deletes, a false `reltuples` | Everything after a crash, until ANALYZE or VACUUM sets it again |
| `n_mod_since_analyze` | Growth whose `reltuples` a VACUUM has already corrected; turnover at a constant size | Everything before a crash |
| The rows on 200 pages | Any wrong row count | |

The first three are part of every poll. The fourth runs once for each table whose counters have no ANALYZE time.

`pg_relation_size` waits for a lock, so tables with an ACCESS EXCLUSIVE lock or request in `pg_locks` are skipped. The earlier import
waited up to 5 s for a locked table with `relpages = 0`, and then failed.

I expected to need a slower schedule for the file sizes. With 4,000 tables the digest took 97 ms of CPU against 115 ms before, which is noise, so it
reads them at every poll. For a few tables it takes 5.7 ms against 3.2 ms with planning, which the prepared statement does only once.

An INSERT and an ANALYZE in the same second count the rows twice, because the backend reports its counters afterwards. So the counter
overrides the scaled row count only at a factor of 3.

A changed digest used to be imported at most every 30 s. That is now a token bucket with a burst of 4, so a quiet source is corrected at the next poll.

## Sampling

Fetching the sampled rows would cost over 1 MB for each table, across the WAN in the central layout. One statement summarizes them at the source
instead. For a table of 3 million rows, 37,038 pages and 8 columns, a sample of 0.44% took 0.29 s and returned 4.8 kB.

| Column | Distinct values | Jackknife over rows | Over pages (COLLAPSE) | ANALYZE |
|---|---|---|---|---|
| 4 adjacent rows for each value | 750,001 | 3,021 | 682,500 | 603,000 |
| A date in storage order | 751 | 134 | 803 | 750 |
| Random | 50,000 | 48,848 | 49,135 | 49,404 |

The row count was 12% low, because the number of chosen pages is itself random. Evenly spaced pages would remove that error, but then no two
sampled pages share a clustered value, and the estimator takes every such column for nearly unique. That was not built.

With 100 buckets, a bucket of a column in storage order has two pages, and one day's rows were off by a factor of 3. Samples have 25 buckets.
The gain of that change was not measured alone.

Samples are part of the source's state, so other nodes, a new gateway and a restart do not repeat them. They run after the schema is published, so start-up does not wait.

## Steering the source

With correct statistics on our side and none at the source, PostgreSQL assumes that each key matches 0.5% of a table. Source CPU in seconds:

| Case | Fresh | Sample only | With the hint | Hint |
|---|---|---|---|---|
| No statistics, the latest 3 rows for each of 1,868 keys | 0.11 | 138, then cancelled at 30 s | 0.5 | Bitmap scans only; it had walked the index on the time for each key |
| No statistics, all 76 templates | 24.5 | 170 | 28.8 and 24.1 | Also no sequential scan for a few hundred keys |
| No statistics, a range of half the rows, one chunk of 15,000 pages (elapsed) | | 0.57 to 1.2 | 0.20 | No index where the plan rejected it; each chunk searched the whole range |
| `reltuples` / 100, TPC-H on one source, 22 queries | 3.2 | 28.8 with the hints above, 2 cancelled | 13.3, 1 cancelled | Hash joins over scans, if those cost at most 3 times the planned reads |

What failed:

- Forbidding indexes in every chunk. A range join that our model prices as a scan went from 0.02 to 0.74 s. The hint now needs an index condition that the model saw and rejected.
- Forcing an index whose first column has no condition. PostgreSQL 15 reads all of it for each key: TPC-H 7 went from 0.9 to 7 s.
- Turning off only nested loops. The source then read whole tables in index order for merge joins: TPC-H 8, 9 and 14 took 0.8 to 1.3 s, against 0.1 to 0.4 s with hash joins.
- Counting a random page as one, or using the plan's CPU time, to decide on hash joins. TPC-H 20 then kept a nested loop and was cancelled. With a weight of 4, TPC-H 17 takes 0.6 to 1 s
  instead of 0.01 s. That loss is bounded by the scans, and the other is not.

Hints apply only if the source is misled by a factor of 2, so a table that is merely updated often keeps its index-only scans. A table with an index that our model
does not know (partial, expression, GIN) gets none, because the plan may not know its best path.

## Results

| Error | Version | Within the target | Median ratio: lookup, day, month, whole table |
|---|---|---|---|
| Grown | Before (with the warmer nodes) | 74 of 76; two lookups took 3.0 and 2.1 s against 0.4 and 0.3 s | 0.91, 0.93, 1.19, 0.92 |
| Grown | Sizes and samples (with the warmer nodes) | 76 | 0.94, 0.98, 0.91, 0.90 |
| Grown | With the hints for single tables | 76 | 1.01, 1.03, 1.01, 1.03 |
| Missing | Before | 74; one was cancelled at 10 s against 0.6 s | 1.00, 1.07, 1.12, 0.94 |
| Missing | With the hints for single tables | 76 | 1.04, 1.06, 1.05, 0.95 |
| `reltuples` / 100 | Before | 72; the four took 2.1 to 4.7 s against 0.3 to 1.2 s | 1.02, 1.01, 1.06, 1.16 |
| `reltuples` / 100 | With the hints for single tables | 76 | 1.01, 1.06, 1.08, 0.98 |
| `reltuples` × 100, counters reset, while the nodes ran | The same | 76 | 0.90, 0.90, 0.83, 0.81 |
| 99% deleted, counters reset, while the nodes ran | The same | 76 | 0.93, 0.98, 0.98, 0.97 |

In the last two rows the nodes had run for 10 s longer than those with fresh statistics. The command now waits in both passes.

A last run used a schema, seed and layout that no change had been tuned on: manufacturing, seed 2, central, without statistics. 73 of 76 queries met the target.
The other three took 6.0, 8.9 and 3.4 s against 3.6, 3.4 and 1.6 s. Run again alone, each fetched exactly the same rows with and without statistics and was no
slower (6.3, 6.2 and 2.0 s against 6.7, 9.4 and 2.3 s). The cause is probably the variance between runs, which was not confirmed.

## Not solved

- With `reltuples` / 100, TPC-H 11 on one source still exceeds 8 s, against 0.2 s. The source expects one outer row and repeats an aggregate for each of thousands. The join has no
  equality, so no setting excludes the nested loop. Joining such tables on a node would.
- A false `n_distinct` or histogram with a right row count is not noticed. Plan switches handle it.
- A query that starts before the next poll (5 s, or 0.2 s for each table) plans with the old statistics.
- A scan of a partitioned parent is priced in full, even if the source skips most partitions.
