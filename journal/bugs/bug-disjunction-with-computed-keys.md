# A join on an `OR` with a computed key compared all pairs

**Found by** an independent test of plans.

**How it showed.** `LEFT JOIN ... ON lower(c.email) = lower(l.email) OR c.phone = l.phone` over 60,000 rows on each side reached its timeout of 20 s. So did `NOT EXISTS`.

**Cause.** Java cannot evaluate `lower`, so the private PostgreSQL ran the join, and it cannot hash an `OR`.

**Fix.** `JoinPlacer` computes such keys as columns of the inputs, if Java can then evaluate the whole condition. Keys that are volatile, have a subquery or need a guard stay.

**Test.** `FanOutPlanTest.joinsInJavaOnADisjunctionWhoseKeyJavaCannotEvaluate` and `cases/disjunctive-joins.sql`.

**Cost.** The key is transferred beside its column. The join is still quadratic if Java cannot evaluate another part of its condition.
