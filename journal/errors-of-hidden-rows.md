# Errors of rows that a policy hides

**Problem.** A user's leakproof conditions, such as `id = 3`, run inside a barrier. An error that one row raises there tells the user that this row exists. Three errors did:
a partition's guard (23514), a column that a PostgreSQL partition has lost (42703), and a computation with a [MySQL value that cannot be mapped](mysql-unmappable-values.md) below the barrier's filter (22008, 22021).

| Option | Result |
|---|---|
| A guard over the whole table | Not built. Each lookup and each chunk would scan the table. MySQL also skips such a subquery if a constant lookup finds no row, which reveals any key. |
| No user condition inside the barrier | Not built. Each lookup would fetch its table. |
| A guard that repeats the row filter | Not built. It needs a second mechanism for filters that a node evaluates, and a change in both printers. |
| No guard for restricted users | Not built. The answers are exact, but a row that is copied to a second partition counts twice without an error. |
| **A flag column, checked above the barrier** | Chosen; see `ErrorFlags` and `GuardFlags`. |

The flag is an integer that numbers the error. It is added after normalization, and passes joins, unions and limits, and aggregates as its maximum. A guard's flag is checked as late as possible, so sources still join and aggregate.
It is omitted in existence tests, correlated subqueries, common tables inside a barrier, and a lone `min` or `max`, where it would cost an index. The row's values are exact, so only the report is lost.

A computation with an impossible date uses the nearest day, and flags its row. That flag is checked directly above the barrier. A window call with arguments passes it to its whole partition, because `lag` could copy the substitute.
A lost column fails the query when it is planned, as it already did at a MySQL source.

**What failed.** The first version kept the layout that `trust_values` declares. A grouping by the partition column then ran per partition, and a `HAVING` or `min` above it dropped the flagged row: an independent test got wrong answers.
A flagged table now has neither a layout nor a key across partitions. It is still skipped by its trusted values.

**Cost.** Below a row filter, a granted view or `OFFSET`, a table that depends on `trust_values` has no co-located joins or groupings. A barrier that computes with a MySQL date below a node's filter fetches its rows. No time was measured.

**Check.** With every table flagged by a temporary patch, the differential tester ran 332 queries in 1,634 executions of the first version. It was stopped by a timeout; its 16 differences were as many as its open connections, and the four that it printed were those connections' losses.

**Open.** An unmappable value is still checked inside the barrier if it is used in a scalar subquery, a common table that is read twice, a recursion, `INTERSECT` or `EXCEPT` there. A mapped expression that fails for a hidden row is not deferred either. `MySqlPushdownTest` and `HiddenRowErrorTest` have the expected failures.
