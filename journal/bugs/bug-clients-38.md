# clients-38, clients-39, clients-40: cursor positions, and writes of temporary tables

An independent test of the SQL clients found them.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| clients-38 | `FETCH RELATIVE 2` gave 55000. | `RELATIVE`, `ABSOLUTE` and `FIRST` were refused at any position. | A cursor counts its rows, and skips forward. |
| clients-39 | `VALUES (getpgusername(), has_table_privilege(...))` stored the private PostgreSQL's role and its rights. | Such rows ran unchanged, and queries did not know `getpgusername`. | The rows are evaluated as a query, which knows that name. Elsewhere in a write, such a call gives 0A000. |

**Open (clients-40).** Four forms of a write fail with an error, and no fix was attempted. `WITH ... INSERT`, `DROP INDEX` and `DEFAULT` beside
a subquery would each be a new statement form. `LIKE ... INCLUDING` needs the sources' defaults and constraints, which are not imported.

**Test.** `SessionEquivalenceTest#matchesPostgres`. `#acceptsFurtherFormsOfWrites` is expected to fail.

**Cost.** None is expected.
