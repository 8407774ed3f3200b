# Running stages on a node

## Inputs of the private PostgreSQL
A small input is bound as arrays and read with `unnest`: one round trip and no catalog change. A
large one is copied into an unlogged table and analyzed, in a transaction that is rolled back.
Temporary tables were rejected because parallel workers cannot read them. An uncommitted table is
also invisible to other sessions, statistics included, and needs no clean-up after a crash.

Join and GROUP BY, median ms on a shared machine:

| Rows | Input form | PostgreSQL | Java join + aggregate |
|---|---|---|---|
| 20 x 20 | arrays | 0.48 | 0.03 |
| 1,000 x 200 | arrays | 1.3 | 0.20 |
| 10,000 x 2,000 | arrays | 12.7 | 2.2 |
| 10,001 x 2,000 | table and arrays | 20.8 | 2.4 |
| 100,000 x 20,000 | tables | 146 | 23 |
| 2,000,000 x 400,000 | tables, parallel | 1,692 | 1,809 before the change below |

A table costs about 8 ms more at the threshold. It is still chosen above 10,000 joined rows, because
arrays have no column statistics, and a join order that is wrong for inputs that large costs more.

## Nested loops
Without statistics each filter is assumed to keep 0.5% of the rows. Two arrays of 10,000 rows with
two non-selective filters each were joined by a nested loop in **15,002 ms**. With
`enable_nestloop = off` the same stage took **14 ms**. Loading an input is already linear, so a hash
join never loses by more than a constant; nested loops are off for every stage. Correlated subqueries
are not joins, so their inputs get an index once a scan would exceed 100,000 comparisons.

## Java operators and cache misses
The first hash join was no faster than PostgreSQL at 2,000,000 rows, although it was 6 times faster
at 100,000. Reading the code showed up to seven dependent cache misses for each
row: slot, key offset, key bytes, chain head, entry, value offset and value.

Nanoseconds per probe row at 2,000,000 x 400,000, in alternating runs on a shared machine:

| Version | Join | Aggregate into 400,000 groups |
|---|---|---|
| One row at a time | 1,302 to 1,442 | 564 to 699 |
| Keys of up to 8 bytes stored in the slot | 946 to 1,160 | 343 to 479 |
| Also one short loop per step for the whole batch, so that misses overlap | 389 to 523 | 215 to 298 |

Neither change is measurable at 10,000 rows (about 200 and 120 ns), where the table fits the cache.

A join that exceeds its memory budget partitions both inputs 16 ways, recursively. An aggregation
keeps its existing groups and spills only the rows of new ones.

Partitioning cannot split one key, so such a join failed with SQLSTATE 53200 after four levels. Since `3b48a44`, a partition that
keeps more than 75% of its parent's build rows is joined one memory-sized block at a time, which reads the probe rows once for
each block. The gain is an answer instead of an error; it was not timed.

## Arithmetic, HAVING, IN and EXISTS in Java
One expression that Java could not evaluate, such as `sum(price * (1 - discount))`, sent every joined row into the private
PostgreSQL. `6c9c462` adds only what can be made exact in a few lines:

| Construct | How it stays exact | Left to PostgreSQL |
|---|---|---|
| `+`, `-` and `*` of `numeric` under `sum` and `avg` | A `long` and a scale, `BigDecimal` on overflow, IEEE 754 for NaN and the infinities | Division, whose scale rule is intricate; integer arithmetic, which must raise overflow errors |
| Year, quarter or month of a date | Java only coarsens the group key to the period's first day; PostgreSQL still evaluates the function | `timestamptz`, years before 1 and after 9999 |
| HAVING against a constant | A pre-filter drops groups that are clearly outside; PostgreSQL evaluates HAVING on the rest | Keys without byte equality, whose groups may still merge |
| `IN (subquery)`, and EXISTS with `<>` | A semi-join with a byte comparison for each candidate | `NOT IN` |

TPC-H queries 9, 18 and 21 now send only their last few hundred rows to the private PostgreSQL.

`OperatorsTest` compares 20,000 random operand pairs for each operator with PostgreSQL. `ExactnessTest` runs 320 generated queries
over mixed scales, NaN, infinities and unusual dates on a cluster, and asserts that their plans use these operators.

## What TPC-DS showed
At scale 0.3, the slowest node stages loaded hundreds of thousands of rows into the private PostgreSQL, for two reasons. Milliseconds
on one node without a WAN, in two alternating runs on 4 cores of a busy machine:

| Cause | Change | Query | Before | After |
|---|---|---|---|---|
| The groups were estimated as the product of the columns' distinct counts: 841,000 instead of 24,020, so no Java aggregate paid. | Each further column counts with half the exponent of the one before. | 31 | 1,903, 1,899 | 849, 803 |
| A step had at most one chain of operators, and none below a set operation or beside another derived table. | Each branch and each uncorrelated derived table gets its own chain. | A UNION ALL of two aggregated joins | 1,253, 1,918 | 716, 1,099 |

Both were measured in one build. The other queries moved within the noise: 99 of them took 55.4 s before and 52.3 s after.

The worst was query 1, at 12.3 and 13.4 s: `x > (SELECT avg(y) FROM t WHERE t.store = outer.store)` has a handful of stores, so the
index on the input saves nothing and each outer row aggregates a large share of it again.

| Option | Verdict |
|---|---|
| Decorrelate into a join before the search | It changes the fragments and reductions of every such query. Not built. |
| A materialized CTE of the groups, scanned for each outer row | Quadratic again if the number of keys was underestimated. Not built. |
| A `jsonb` map of the groups, built once as an InitPlan | Chosen: a binary search for any number of keys, and only the stage's SQL changes. 0.40 and 0.34 s. |

Still slow: query 6 (8 s) has the same subquery in a stage at a source, where it is not rewritten, and
queries 4 and 11 (4 to 5 s) group by eight text columns, where an aggregate in Java would merge too few rows.
