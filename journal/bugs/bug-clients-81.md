# clients-81: `INSERT ... SELECT` violated a true `CHECK (at <= now())`

**Found by** an independent test of the fix for clients-71, which caused it.

**How it showed.** 23514 for `now()` over a barrier view, for `statement_timestamp()`, and for `ON CONFLICT DO UPDATE SET at = 'now'`.

**Cause.** Constraints and defaults got the query's time, which precedes those three.

**First fix, deleted.** After a violation, the rows were inserted again with the write's own, later time. That accepted a row that passes only then,
such as a source's `now()` under `CHECK (at < now())`.

**Fix.** The query, the defaults, the constraints and `'now'` in `ON CONFLICT` all have the transaction's time (../clients-transaction-time.md).
A source's time is not among the query's rows. So if the query reads a table with its source's clock, the insert fails with 0A000 if its `ON CONFLICT` reads the clock, or if the
table has a CHECK constraint and its definition reads the clock. Defaults count, because `CHECK (at <= stored_at)` may compare with `stored_at DEFAULT now()`.

**Test.** `TemporaryTableTypesTest.insertSelectAndItsChecksSeeOneTime`, `insertSelectRefusesACheckOfTheClockBesideASourceClock` and `conflictActionHasTheTimeOfItsQuery`.

**Cost.** One more analysis for each `'now'` literal of a write. Not measured.
