# exactness-30: an unrelated constant 'today' rewrote every cast to a date

**Found by** an independent test of recent fixes.

**How it showed.** `SELECT 'today', count(*) FROM events WHERE day::date = ...` fetched all rows: 10 s instead of 0.5 s. On a view that reads its
source's clock, such a query failed with 0A000.

**Cause.** The fix of clients-64 rewrote all casts from text if any constant was a clock word.

**Fix.** `RelativeTimeLiterals` follows such constants through expressions and operators, and rewrites only the casts that they can reach. This also covers the
elements of a constant text array.

**Test.** `CasesTest` with `cases/clock-words.sql`.

**Cost.** A few passes over a query that has such a constant; not measured.
