# history-140: another session's `SELECT 1` failed a view change or a takeover with XX000

**Found by** an independent check of clients' records under faults.

**Symptom.** While one session repeated `SELECT 1`, 1 to 4% of the other sessions' `CREATE OR REPLACE VIEW` failed with "tuple concurrently updated". So could the takeover of an acknowledged query whose view had been replaced.

**Cause.** After a view change, the next statement without a source grants every relation to its role. `GRANT` updates `pg_class` without a lock that excludes DDL, so the uncommitted DDL of a view's definition or an overlay failed when the grant committed.

**Fix.** `LocalServer.beginWithLocks` starts again after that error, as after a lock timeout, and an overlay no longer takes it for an invalid view. After 6 s of continuous conflicts, its last attempt could still meet the error.

**Test.** `ConcurrentViewChangeTest` failed twice without the fix, and passed three times with it. The original view case holds, and the takeover case held in all 10 rounds that were run.

**Cost.** Up to 50 ms for each conflict.
