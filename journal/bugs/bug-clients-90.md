# clients-90: a temporary table reused identity values (partly open)

**Found by** an independent test of the SQL clients.

**How it showed.** After a rolled-back or failed `INSERT`, the next ID was 1, where PostgreSQL gives 2. No stored IDs collide.

**Cause.** The values of a table's sequences are part of its transactional version.

**Fix.** A write also advances the sequences of the versions that a rollback can restore. A sequence keeps its identity through DDL unless PostgreSQL gives it a new file, as `RESTART` does.
A failed write rolls back to a savepoint and reads its sequences.

**Open.** Values are still reused if the write was cancelled, was a `COPY FREEZE`, or never started because its query failed.

**Test.** In `TemporaryTableTypesTest`, `rollbackDoesNotReuseIdentityValues`, `failedInsertDoesNotReuseIdentityValues` and the two `sequencesMatchPostgres` tests, which failed without the fix.
A cancelled write, a failed `COPY FREEZE` and a failed query are [a stated limit](../review-sql-limits.md).

**Cost.** A write of a table with sequences takes three more local round trips, and copies the map of tables of each savepoint; not measured.
