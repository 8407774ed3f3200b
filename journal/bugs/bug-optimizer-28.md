# optimizer-28: stage states told whether a hidden row matches a condition

**Found by** an independent test of the new barrier rules.

**How it showed.** In `EXPLAIN ANALYZE`, a slow subquery was cancelled only if a hidden row failed a leakproof condition. A bisection
recovered that row's value.

**Cause.** An empty scan below the barrier cancels other stages, and their states were not hidden.

**Fix.** Behind a granted view, `EXPLAIN` and reports hide the states too. The same bit remains in the times, also that of the whole query,
because leakproof conditions run on hidden rows, as in PostgreSQL.

**Test.** `AccountTest.hidesTheCountsOfStagesBehindAGrantedView`.

**Cost.** Such users cannot see which stages have finished.
