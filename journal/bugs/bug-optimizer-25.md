# optimizer-25: the retry left a failing join condition below the joins that guard it

**Found by** an independent test of the optimizer.

**How it showed.** `LEFT JOIN customers c ON c.id = n.reference::int` failed with 22P02 in the first retry too.

**Cause.** The join moved to its source whatever its condition. Key filters, sort keys, partition keys and decorrelation likewise ignored
overflows in the retry.

**Fix.** A join whose condition needs a guard does not move down. In the retry, a barrier keeps a failing join condition above earlier
joins, and all those rewrites treat an overflow like any other error (`Scalars.canEvaluateEarly`).

**Test.** `CasesTest` with `cases/guards.sql`. It runs the retry's plan and forbids a further restart.

**Cost.** Retries can be slower. Not measured.
