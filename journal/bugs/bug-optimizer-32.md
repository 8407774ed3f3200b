# optimizer-32: ORDER BY with LIMIT, and `max`, read all of a granted view

**Found by** an independent test of the optimizer's fixes.

**How it showed.** On 1,000,000 rows with a primary key, the last ten took over 400 ms instead of under 50 ms.

**Cause.** Since barriers stay in the plan, no order reached the view's index.

**Fix.** A top-N, or an aggregate of only `min` and `max`, moves into the barrier if it compares plain columns of built-in types whose
computation cannot fail. The barrier then stands above it.

**Test.** `RulePlanTest`; the generator of `preconditions.sql` probes such plans for leaks.

**Cost.** None expected; not measured.
