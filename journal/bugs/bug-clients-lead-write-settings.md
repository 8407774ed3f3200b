# clients-lead-write-settings: a write stored the private PostgreSQL's settings

A review of the writes to temporary tables suspected it. After `SET statement_timeout = '77s'`,
`INSERT INTO t VALUES (current_setting('statement_timeout'))` stored `0`. `current_schema`, also suspected, was right.

**Cause.** A write without a query runs unchanged on a shared connection, which has only seven of the session's parameters.

**Fix.** Rows of an INSERT that read another parameter are evaluated as a query. Elsewhere in a write, such a call fails with 0A000.

**Test.** `SessionEquivalenceTest#matchesPostgres` and `#refusesStatement`.

**Cost.** Such an INSERT cannot have `DEFAULT` among its values.

## Related statements that the manual does not promise

They fail explicitly and are unchanged; `#refusesStatement` has them. `DEFAULT` beside a subquery in `VALUES` gives 0A000.
`WITH ... INSERT` gives 25006, as does `ALTER TABLE IF EXISTS` of a name that is no temporary table.
