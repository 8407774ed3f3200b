# optimizer-4: a volatile column of a LATERAL subquery had one value for all rows

**Found by** an independent test of the optimizer.

**How it showed.** `LATERAL (SELECT 'order ' || o.id, gen_random_uuid())` gave 1 token instead of 200.

**Cause.** A join is dependent only while its right input reads the left one. Rules lifted or pruned the one column that did.

**Fix.** A correlated query with a volatile output gets an always-true condition on its outer columns, which no rule moves.

**Test.** `CasesTest` with `cases/volatility.sql`.

**Cost.** None expected; not measured.
