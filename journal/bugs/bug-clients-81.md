# clients-81: `INSERT ... SELECT` violated a true `CHECK (at <= now())`

**Found by** an independent test of the fix for clients-71, which caused it.

**How it showed.** 23514 for `now()` over a barrier view, for `statement_timestamp()`, and for `ON CONFLICT DO UPDATE SET at = 'now'`.

**Cause.** Constraints and defaults got the query's time, which precedes those three.

**Fix.** If an insert that uses the query's time violates a CHECK constraint, its rows are inserted again with the write's own time, as before clients-71.
The query does not run again. Unbinding only the constraints would not pass `CHECK (at <= stored_at)` with `stored_at DEFAULT now()`.

That accepted any row that passes only at the later time, such as `now()` under `CHECK (at < now())`. So `statement_timestamp()` now is the query's
`now()`, and only the other two cases are inserted again: a table with its source's clock, and `'now'` in `ON CONFLICT`.

What remains: those two statements still have two times. A source's time is not among the query's rows, and only PostgreSQL knows the literal's type.

**Test.** `TemporaryTableTypesTest.insertSelectPassesChecksForTimesReadAfterItsSubmission`, which failed without the fix.
So did `insertSelectRejectsARowThatPassesItsCheckOnlyAfterTheQuery`. `insertSelectChecksARowAtTheTimeOfItsSourceClock` shows what remains.

**Cost.** Such an insert runs twice in the private PostgreSQL. Not measured.
