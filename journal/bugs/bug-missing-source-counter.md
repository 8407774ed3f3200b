# MonitoringTest waited for a metric that never appeared

**Found by** a run of the tests in another order.

**How it showed.** `MonitoringTest` timed out without naming what it waited for.

**Cause.** The leader's gauge was that of the JVM's first cluster (../review-changed-tests-0.4.md). The code shows a second dependence on earlier classes: `crosswind_source_seconds_total` was created only by a stage that measured more than 0 ms. That one was not reproduced.

**Fix.** Every stage at a source creates the counter, and a timeout of the test names the missing metric.

**Test.** `MonitoringTest`.

**Cost.** None.
