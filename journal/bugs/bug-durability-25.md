# durability-25: a SQL answer's times omitted the final commit

**Found by** an independent test of the fix of K5.

**How it showed.** With voters 180 ms apart, a client waited 389 ms for an answer with `estimated_ms=197 actual_ms=198`.

**Cause.** The end of a result now waits for the commit of a report that already contains `actual_ms`.

**Fix.** The estimate includes the final commit, and the notice's `actual_ms` is measured after it. A report cannot measure its own commit, so it adds the minimum round trips to the leader and from there to a majority. It therefore omits syncs and any wait for a quorum. Amending it afterwards would change a final report.

**Test.** `OpenClusterBugsTest.actualTimeIncludesAWaitForTheFinalCommit`, `EstimateCalibratorTest.onlyAStoredQueryIncludesASecondCommit`.

**Cost.** A notice and its report can differ.
