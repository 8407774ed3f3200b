# K14: reports showed row counts from before the filter of a granted view

**Found by** a review of the manual's stated limits.

**How it showed.** `EXPLAIN` and reports had the rows of every stage.

**Cause.** Reports did not know which grants their query used.

**Fix.** They record them. Behind a granted view, rows, bytes and the switches' reasons are hidden. Times remain, as does the time of the query itself.

**Test.** `AccountTest.hidesTheCountsOfStagesBehindAGrantedView`.

**Cost.** Three fields of a stage can be null.
