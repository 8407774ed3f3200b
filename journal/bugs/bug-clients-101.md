# clients-101: a rolled-back `RESTART IDENTITY` advanced an unused sequence

**Found by** an independent test of recent fixes.

**How it showed.** After `BEGIN; TRUNCATE t RESTART IDENTITY; INSERT ...; ROLLBACK` on a new temporary table, the next ID was 2 instead of 1.

**Cause.** The fix of [clients-90](bug-clients-90.md) inferred a restart from changed sequence values.

**Fix.** `TRUNCATE` reports its restart to the transaction.

**Test.** `TemporaryTableTypesTest.rolledBackRestartDoesNotAdvanceAnUnusedSequence`, which failed without the fix.

**Cost.** None.
