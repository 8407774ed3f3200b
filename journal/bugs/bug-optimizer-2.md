# optimizer-2: an unrecognized GROUP BY expression added its columns to the keys

**Found by** an independent test of the optimizer.

**How it showed.** `GROUP BY 1 HAVING quantity BETWEEN 1 AND 5 AND count(*) > 10` returned five groups instead of one, and a ROLLUP of a
cast had three totals.

**Cause.** Keys were matched after translation, which depends on an expression's parent. Leftover columns were taken for ones that a primary
key determines.

**Fix.** `GroupKeyMatcher` matches PostgreSQL's trees, as PostgreSQL does. A leftover column in a query that relies on no primary key is now
an error.

**Test.** `CasesTest` with `cases/grouping.sql`.

**Cost.** None expected; not measured.
