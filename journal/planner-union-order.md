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

An outer `LIMIT` becomes a top-N, after a limit on each branch, so a branch is not read further than before.

A union in `FROM` is sorted only if a branch has `ORDER BY`, which covers clients that wrap a query in `SELECT * FROM (...) LIMIT n`. `SELECT *` of a union has the algebra of the union itself, and is always sorted. A partitioned table is one scan, and is not affected.

The fallback plan adds no sort, because one PostgreSQL appends the branches. That keeps a branch beyond the `LIMIT` from raising its error, through the retry after a data error.

## The sort is not executed

As a real sort, the first row waited for all branches. A cursor on `SELECT * FROM` a view of two tables of 500,000 rows read both before its first 200 rows (1,060 ms; 169 ms in 0.3.0). `rows UNION ALL totals LIMIT 10` scanned 13,336 pages for a total that it did not return, where PostgreSQL reads one.

`OrderedUnionPlanner` therefore plans a sort or top-N whose first key is the branch's index as a `Concatenation` stage, which reads the branches in order, each sorted by its own keys. All branches still start at once. The cursor took 260 ms, and the `LIMIT` waited for 2 pages. A small union at one source stays one statement, and forced plans use either form. A union below a shared `WITH` query is still sorted.

An ordered result used to imply a stage that had waited for every guard, so `Guards` now holds a concatenation too.

## Cost of the sort

`COPY` of two branches of 1,000,000 rows each, on three cores of a busy machine, alternately:

| Query | Seconds |
|---|---|
| Top-level union | 2.65, 1.98, 1.39, 1.00 |
| The same in `FROM`, unsorted | 0.90, 0.91, 0.70, 0.67 |

## A mistake

The limit on a branch was first also put on a filter above the union. That limit followed the union again, and the rule did not terminate. The cases with `filter_pushdown` off found it.
