# A retry blocked its query's cancellation and reports

**Found by** a review of the design.

**How it showed.** While a retry's search ran or queued, for up to 60 s, the query's report, cancellation and timeout waited for it. Any error of that search was retried for 20 s, and replaced the failure that had caused it.

**Cause.** The search ran under the execution's monitor, with a token that nobody could cancel. A restart's search had such a token too.

**Fix.** It runs outside the monitor, and stops with the query; see [the design](../execution-liveness.md). Only an unreachable source or a refusal repeats it, and the final error's detail has the first failure.

**Tests.** `ExecutionLivenessTest.reportsAndCancelsWhileARetryIsPlanned` and `repeatsASearchOnlyWhileASourceIsUnreachableAndKeepsTheCause`.
