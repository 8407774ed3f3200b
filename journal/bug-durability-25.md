# durability-25: a SQL answer's times omit the final commit (open)

**Found by** an independent test of the fix of K5.

**How it showed.** With voters 180 ms apart, a client waited 389 ms for an answer with `estimated_ms=197 actual_ms=198`.

**Cause.** The end of a result now waits for the commit of a report that already contains `actual_ms`.

**Fix.** None was tried.

**Test.** `OpenClusterBugsTest.actualTimeIncludesTheFinalCommit`, expected to fail.
