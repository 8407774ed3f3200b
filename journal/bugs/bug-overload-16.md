# overload-16: an idle server refused queries for a second after a stall

**Found by** a full test run on 32 cores.

**How it showed.** `DashboardBurstTest` had a whole burst refused, with an empty backlog, 0.5 s after a lock was released.

**Cause.** The fix of overload-4 let a stall's report expire, and never reported its end. The stall itself came from the test, to judge by its timings: its queries were merged on arrival, so it waited for a queue until the lock timeout.

**Fix.** A node reads its own stalls directly, and reports their end to the others. The test's wait also ends when all queries have been accepted and a merged statement has reached the lock; its assertions are unchanged.

The same run showed that with over 18 cores, the default queue limit exceeded the new limit of 3,000 queries for one user (overload-9). The assumed rate now counts at most 18 cores instead of 24.

**Test.** `StallMonitorTest`; `AdmissionControllerTest.limitsUnfinishedQueriesOnlyWhileTheCpuIsSaturated`.

**Cost.** A saturated node with over 18 cores refuses at 2,880 instead of up to 3,840 unfinished queries.
