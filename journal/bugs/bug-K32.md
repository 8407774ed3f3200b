# K32, K65: a subquery that no row needs still started

**Found by** the differential tests.

**How it showed.** A quadratic subquery behind OR or CASE reached the timeout if it stood in a join condition, an aggregate or another
subquery, or under a random plan. The test had been narrowed to skip random plans (K65).

**Cause.** The guard derived the rows that may reach a subquery from the conditions around it, for filters and projections only, and a
random plan could decline it.

**Fix.** The plan replaces the subquery's input with a condition that fails the guard when the private PostgreSQL first reads it, so
PostgreSQL itself decides whether it is needed. The stage's rows are withheld until it ends. No plan may decline the guard of an input that
is predicted to take ten times as long as the outer rows plus 2 s. The coordinator accepts only guard IDs that the planner put in the stage.

A random plan could still have a source evaluate a guarded, correlated subquery for all outer values, and with it an uncorrelated one inside.
The fix of K50 exposed that. Such a subquery is no longer evaluated ahead.

**Test.** `CasesTest` with `cases/guards.sql`, and the case of `cases/queries.sql` under all plans again.

**Cost.** A needed expensive subquery costs one more planning. Not measured.
