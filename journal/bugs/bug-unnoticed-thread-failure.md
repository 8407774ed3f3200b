# A query hung until its timeout if one of its threads died

**Found by** a review of the design.

**How it showed.** Only in a test: a worker that could not apply an assignment confirmed it, and ran nothing.

**Cause.** The threads of assignments, reports and outcomes caught nothing, and the others each had another list of exceptions. Nothing but the timeout of an hour bounded a plan that had stopped.

**Fix.** `QueryThreads` starts them with a handler that ends the query, and `StallDetector` ends an idle plan after 10 s; see [the design](../execution-liveness.md).

**Tests.** `ExecutionLivenessTest.failsIfAWorkerCannotApplyItsAssignment` and `failsAStalledExecutionTransientlyButNotASlowOne`. The other threads' handlers have no test.
