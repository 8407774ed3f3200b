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

**Fix.** None; it is open. The usual remedy for underestimates, `enable_nestloop = off`, is already set on nodes, and would cost sources
their index lookups. No other was tried.

**Test.** `CasesTest.joinsOnADisjunctionWithinTheTimeoutUnderEveryPlan` is an expected failure, under the plan without rewrites.

**Cost.** None. bug-engine-8.md and bug-K32.md each fix another cause of this symptom.
