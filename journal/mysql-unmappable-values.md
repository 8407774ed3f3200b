# Where a MySQL value that cannot be mapped raises its error

**Problem.** A zero date or a NUL must fail the queries that use it, and no others. Above all, no error may depend on a row that a policy hides ([bug](bugs/bug-mysql-hidden-rows.md)).

## At the source

| Option | Result |
|---|---|
| A conjunct that overflows (0.4.0) | The server evaluates it before other conditions, as early as in the index. |
| The same, made to depend on all other conditions | Still runs before joins, and so on hidden rows. Not built. |
| No computation on dates at the source | Every grouping by month would fetch its table. Not built. |
| **A column in the select list** | Chosen. It holds the number of the invalid column, passes through derived tables and as `MAX` through aggregates, and the gateway raises the error. No statement fails or warns for a date. |

A subquery of `EXISTS` returns no column. It therefore only compares dates, by their digits, and one that applies a function to a date runs on a node.

Comparisons raise nothing, so they may see hidden rows. A barrier below a condition with a function call becomes a materialized derived table: that no function fails was assumed before, and was wrong for `DIV`.

## At a node

If a node evaluates a row filter, hidden rows leave the source, and the gateway cannot know which they are.

| Option | Result |
|---|---|
| Push no user condition into the barrier | Hides the values, but one hidden zero date fails every query, and no index is used. |
| Retry with a careful plan | Reports show the retry. |
| **Markers, and a check above the barrier** | Chosen; see `DeferredErrors`. |

A date becomes `4321-01-23 BC`, and a NUL becomes U+FDD0, so that a filter still sees the rest of the text. The choice is made for a logical table and a whole query, because plans copy scans and reuse finished stages.
Every scan of that table therefore gets a check. If the source evaluates all of the barrier's conditions, the plan is unchanged.

**Cost.** A visible row that really holds a marker fails too. No aggregate moves below a check, so a row filter that a node evaluates makes the source send every matching row.

**What failed.** The first version treated every materialized `WITH` query as such a barrier. An independent test of it found lost pushdown, errors for columns that only the source had read, and a join that lost the row of `2024-02-30`, which it compared as a marker.
Now only policies, `OFFSET` and `WITH` queries over a single table defer errors, and a date is checked before a node joins on it. `LIKE` no longer materializes a barrier, which had cost joins their index.

## Measured cost

Median milliseconds before and after all fixes of the MySQL sources in 0.5.0, run alternately on MariaDB with 300,000 rows, on three cores of a busy machine. Each large query ran four or five times.
An earlier run had 20 and 27 ms for the key, over 40 queries, and 368 and 265 ms for all rows, so differences of a third are noise. `DISTINCT` has lost its [loose index scan](bugs/bug-mysql-optimizer.md).

| Query | Before | After |
|---|---|---|
| A row by its key | 7.7 (max 36.1) | 9.1 (max 44.8) |
| All rows | 334.7 (max 401.3) | 277.1 (max 289.5) |
| A filter on a date, grouped by month | 196.6 (max 237.7) | 195.6 (max 228.4) |
| `DISTINCT` on an index with 100 values | 8.4 (max 15.0) | 50.4 (max 56.3) |
| `LIKE` above a barrier | 58.4 (max 83.4) | 54.5 (max 82.0) |
| An aggregate above a barrier that a node filters | 92.4 (max 147.7) | 109.6 (max 119.5) |
| A row by its key, through HTTP | 17.4 | 18.3 |

## Later changes

Markers now [encode their digits](bugs/bug-mysql-impossible-date-comparisons.md), so nodes compare and join on them. They [pass unions and groupings](bugs/bug-mysql-hidden-rows-below-unions.md), and are checked [above a grouping or `LIMIT`](bugs/bug-mysql-row-filter-pushdown.md).

A partition's guard, and a computation below a barrier's filter, use [a flag column](errors-of-hidden-rows.md).
