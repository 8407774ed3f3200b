# clients-81: `INSERT ... SELECT` violated a true `CHECK (at <= now())`

**Found by** an independent test of the fix for clients-71, which caused it.

**How it showed.** 23514 for `now()` over a barrier view, for `statement_timestamp()`, and for `ON CONFLICT DO UPDATE SET at = 'now'`.

**Cause.** Constraints and defaults got the query's time, which precedes those three.

**Fix.** If an insert that uses the query's time violates a CHECK constraint, its rows are inserted again with the write's own time, as before clients-71.
The query does not run again. Unbinding only the constraints would not pass `CHECK (at <= stored_at)` with `stored_at DEFAULT now()`.

What remains: the statement still has two times then, so a row that passes only at the later one is accepted, such as `now()` under `CHECK (at < now())`.

**Test.** `TemporaryTableTypesTest.insertSelectPassesChecksForTimesReadAfterItsSubmission`, which failed without the fix.
`insertSelectRejectsARowThatPassesItsCheckOnlyAfterTheQuery` shows what remains.

**Cost.** Such an insert runs twice in the private PostgreSQL. Not measured.
