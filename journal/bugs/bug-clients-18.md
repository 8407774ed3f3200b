# clients-18: only SELECT was repeated after a source added a column

An independent test of the SQL clients found it. `COPY`, `CREATE TABLE AS` and cursors failed with 40001 in
the simple protocol.

**Cause.** The repetition tested for `Statement.Select`.

**Fix.** Every statement with a query is repeated, and a cursor that has returned no row is opened again.
`CREATE TABLE AS` stores its table only with its rows.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
