# A column that one source renames or drops

**Problem.** A table with several partitions had the columns that all of them have. After `RENAME status TO order_status` at one of 12
sources, `SELECT *` silently lost the column, and `status` "did not exist" even for queries of the other 11. A trial with 61 databases showed it.

**Options.**

| Option | Outcome |
|---|---|
| The union of all partitions' columns | Needs no state, but `SELECT *` would fail throughout every rolling `ADD COLUMN`, and always for a source with a private column. |
| Remember the logical table's columns | Each node merges its own catalog from states that arrive in any order, so nodes would disagree. It would need the query log. |
| Remember, for each source, the columns that its table has ever had | Chosen. The logical table stays a pure function of the sources' states. |
| The same, with the times of each addition and removal | It could tell that two partitions never had a column at once. A rename that is undone and repeated then drops the column again, and the gateways' clocks would decide. |

`KnownColumns` only grows, so any merge order gives the same set. It is part of `TableBindings`, which already survives the loss of the schema
cache, follows a gateway's move and is merged among nodes. A column exists while one partition has it and each other one has it or once had it.

**Failing only where needed.** A check in the planner would need pruned partitions and columns on every path to SQL, and would refuse
`WHERE branch = 'b1'` whenever no constraint lets the planner skip the other branches. Instead the column maps to an expression that raises
an error at the source, like the guard of declared values. PostgreSQL drops it if no operator reads it, and evaluates cheaper conditions first.
The error therefore comes at execution, not from `EXPLAIN`. A table with copies reads only the complete ones while one of them is reachable.

**Limits.** A rename before a cluster's first import of that source is [inferred from column numbers](bugs/bug-column-lost-before-the-first-import.md).
`crosswind check` warns of omitted columns. A name that returns after every source has dropped it reappears with the first source that adds it, and
`SELECT *` fails at the others until they follow. Losing the partition column, or an operand of a mapped expression, fails the whole table.

**Unlisted partitions.** Only the operator knows whether a source's table of the same name belongs to the entry, so `check` and the log warn.
An entry of its own for that table ends the warning.

**Test.** `RenamedColumnTest`, and `CatalogServiceTest.warnsOfATableThatAPartitionedEntryDoesNotList`.
