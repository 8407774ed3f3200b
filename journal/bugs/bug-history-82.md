# history-82: a wrong wall clock changed when a query was taken over

**Found by** an independent test of clocks, retention and overload.

**Symptom.** With a paused coordinator's clock 20 s behind, a short query moved after 7.7 s instead of 2.8 s. If the coordinator was the
leader and its clock was ahead, a long query lost its grace.

**Cause.** The query's age was the maximum of its wall-clock age and the time since the current leader had first seen it.

**Fix.** Every replica of the log records when it applied the save, on its monotonic clock. The leader uses only that time.

**Test.** `TakeoverGraceTest.coordinatorWhoseWallClockIsBehindGetsNoExtraGrace`.

**Cost.** One map entry for each unfinished query. A leader that has just caught up with the log gives less grace.
