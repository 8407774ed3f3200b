# The order of a top-level `UNION ALL`

**Problem.** `(SELECT ... ORDER BY x) UNION ALL SELECT 'total', ...` returned its rows in any order. The branches' stages reach the client in parallel, and `ColumnPruner` removed the sorts. SQL promises no order here, but PostgreSQL appends the branches unless it plans a parallel append, and reports rely on that.

## Options

| Option | Result |
|---|---|
| State it as a limit | Rejected: it was ranked the likeliest of the known differences. |
| Read the result's streams branch by branch at the client | Not built. It needs no sort, but each sorted branch must become one stream, and the groups of streams must survive plan switches, hedges and server moves. It does not help a `LIMIT`. |
| Sort by the branch's index, then by its own keys | Chosen. The order is a part of the algebra, so every plan and switch keeps it. |

## Design

The rule `SortUnionResult` adds the keys. Branches share a key column if its index, type and direction are equal. A branch that is ordered without keys, such as `VALUES` or a set-returning call, gets row numbers. So does one that is sorted by a row or an array.

In the algebra, an outer `LIMIT` becomes a top-N, after a limit on each branch, so a branch is not read further than before.

A union in `FROM` gets keys only if a branch has `ORDER BY`, which covers clients that wrap a query in `SELECT * FROM (...) LIMIT n`. `SELECT *` of a union has the algebra of the union itself, and always gets them. A partitioned table is one scan, and is not affected.

The fallback plan adds no sort, because one PostgreSQL appends the branches. That keeps a branch beyond the `LIMIT` from raising its error, through the retry after a data error.

## The sort is not executed

As a real sort, the first row waited for all branches. A cursor on `SELECT * FROM` a view of two tables of 500,000 rows read both before its first 200 rows (1,060 ms; 169 ms in 0.3.0). `rows UNION ALL totals LIMIT 10` scanned 13,336 pages for a total that it did not return, where PostgreSQL reads one.

The sort stays in the algebra as the statement of the order. `OrderedUnionPlanner` plans a sort or top-N whose first key is the branch's index as the `Concatenation` stage of range-partitioned sorts, with one input for each branch. A branch is sorted only by the keys that vary in it, so one without `ORDER BY` is not sorted, and its partitions are read as they arrive. The constant keys are never fetched. All branches start at once. A `LIMIT` bounds each of them, and ends the query when the first ones have supplied its rows.

| Option | Result |
|---|---|
| An ordered union as an operator of the algebra | Not built. Every rule would have to keep the order inside its branches, and a source's statement or the private PostgreSQL could still plan a parallel append. |
| Concatenate only a union directly below the sort | The first version. A third branch of another type puts a conversion above the first two, and a shared `WITH` query stands between the sort and the union, so both were still sorted. |
| Copy row-wise operators into the branches, and move the sort below `WITH` | Chosen. |

The sort still runs where the order cannot come from a stage's inputs: in the one statement of a union at one source that is expected to be under 100 kB or shares a `WITH` query, above a materialized union or a subquery in the outer select list, and in a query that is one stage of the private PostgreSQL.

An ordered result used to imply a stage that had waited for every guard, so `Guards` now holds a concatenation too.

Milliseconds to the first row / to the last, at a socket client, alternately. One node and one PostgreSQL with two databases share three cores of a machine with a load average over 100. The large unions have 2,000,000 rows, and the sorted one 1,000,000. The short queries' values are medians of 15. 0.3.0 neither orders the branches nor sorts them.

| Union | 0.3.0 | Concatenation |
|---|---|---|
| Small, two sources | 16 / 24, 13 / 20, 13 / 19 | 15 / 26, 15 / 23, 13 / 21 |
| Small, one source | 10 / 15, 10 / 15, 9 / 12 | 12 / 15, 9 / 15, 10 / 14 |
| Small, sorted, with a total | 14 / 18, 12 / 17, 13 / 16 | 17 / 22, 12 / 16, 11 / 14 |
| Large, `SELECT *` of a view | 62 / 1169, 94 / 1367, 64 / 1216 | 165 / 1533, 207 / 1282, 89 / 1498 |
| Large, one source | 65 / 843, 30 / 928, 50 / 616 | 64 / 958, 35 / 973, 96 / 970 |
| Large, a partitioned branch | 90 / 956, 54 / 1282, 63 / 1022 | 77 / 1326, 280 / 1094, 72 / 1022 |
| Large, partitioned, sorted, with a total | 150 / 492, 97 / 478, 97 / 546 | 875 / 1123, 863 / 1148, 1036 / 1310 |
| The view, `LIMIT 10` | 13 / 18, 13 / 19, 13 / 18 | 14 / 19, 19 / 24, 17 / 24 |
| Rows and a slow total, `LIMIT 10` | 76 / 87, 82 / 106, 60 / 100 | 53 / 65, 60 / 75, 70 / 93 |
| Two sorted branches, `LIMIT 10` | 13 / 18, 14 / 21, 12 / 20 | 17 / 22, 17 / 25, 17 / 22 |

## Cost of the sort

`COPY` of two branches of 1,000,000 rows each, on three cores of a busy machine, alternately:

| Query | Seconds |
|---|---|
| Top-level union | 2.65, 1.98, 1.39, 1.00 |
| The same in `FROM`, unsorted | 0.90, 0.91, 0.70, 0.67 |

## A mistake

The limit on a branch was first also put on a filter above the union. That limit followed the union again, and the rule did not terminate. The cases with `filter_pushdown` off found it.
