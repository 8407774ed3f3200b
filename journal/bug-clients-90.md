# clients-90: a temporary table reuses identity values (partly open)

**Found by** an independent test of the SQL clients.

**How it showed.** After a rolled-back or failed `INSERT`, the next ID was 1, where PostgreSQL gives 2. No stored IDs collide.

**Cause.** The values of a table's sequences are part of its transactional version.

**Fix.** A write also advances the sequences of the versions that a rollback can restore, unless DDL or `RESTART IDENTITY` lies between them.

**Open.** Values are still reused after a failed statement, or a rollback past the table's `ALTER TABLE` or `CREATE INDEX`. No fix was attempted.

**Test.** `TemporaryTableTypesTest.rollbackDoesNotReuseIdentityValues`, which failed without the fix.
`failedInsertDoesNotReuseIdentityValues` is expected to fail.

**Cost.** Such a write copies the map of tables of each savepoint; not measured.
