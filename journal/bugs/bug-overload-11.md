# overload-11, history-31: after a node crash, a range join ran as a nested loop

**Found by** an independent test of the fixes for overload.

**How it showed.** A join of 3 s with `BETWEEN` reached its timeout after its coordinator was killed, and so did a sliding `max`. The fix of engine-2 had caused this.

**Cause.** Every large stage moved to the private PostgreSQL, which has no range join.

**Fix.** A stage stays in Java if it has an operator that PostgreSQL runs in quadratic time: a join condition without `=`, or `min` or `max` over a large sliding frame. It also returns to Java after any error but 53200. Such stages depend on their memory reservations alone.

**Test.** `StageIsolationTest.largeStageRunsInPostgresAfterATakeover`.

**Cost.** None.
