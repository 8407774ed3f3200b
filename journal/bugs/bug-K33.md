# K33: some queries take over 30 s where PostgreSQL needs under a second

**Found by** the differential tests.

**How it showed.** In 20,855 executions of the general generator (schemas 200 to 202 and 210 to 212), two reached the timeout, both under
random plans, and none returned other rows. Two of 588 executions of TPC-H and TPC-DS also timed out under random plans. The generator of `preconditions.sql` had no
difference in 20,790 executions (schemas 130 to 133, with `DataErrorRetry` disabled); on version 0.2.0 it had 65 in 297 queries.

**Cause.** There are several.
- One query ran wholly at a PostgreSQL 15 source, which took 19 s for it under every plan. The reference, version 18, estimated 2 rows for
  subqueries of 305, and happened to choose a fast join order.
- A node has no index on the rows that it fetches, so a join on an OR or an inequality compares all pairs.
- The other three timeouts were not traced.

**Fix.** A node indexes the columns that a join on an OR of equalities compares, as it does for correlated subqueries. A join on an
inequality alone stays open where the private PostgreSQL runs it: an index there would also be built for the many that are not selective.
The usual remedy for underestimates, `enable_nestloop = off`, is already set on nodes, and would cost sources their index lookups.

**Test.** `CasesTest.joinsOnADisjunctionWithinTheTimeoutUnderEveryPlan`, which was an expected failure.
`joinsOnAnInequalityWithinTheTimeoutUnderEveryPlan` is one: its chosen plan is fast, and a random plan times out.

**Cost.** The inputs of such a join are loaded into tables and indexed; not measured. bug-engine-8.md and bug-K32.md each fix another cause
of this symptom.
