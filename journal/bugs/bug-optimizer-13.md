# optimizer-13: a volatile column was evaluated for each row of a set-returning call

**Found by** an independent test of the optimizer.

**How it showed.** `SELECT token, unnest(tags) FROM (SELECT gen_random_uuid() AS token, ...)` gave 30 tokens instead of 10.

**Cause.** The printer put both in one select list, because it checked only computed columns.

**Fix.** It nests the input if a set-returning projection passes on any value that must not be repeated.

**Test.** `CasesTest` with `cases/volatility.sql`.

**Cost.** None expected; not measured.
