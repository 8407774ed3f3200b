# `statement_timeout` did not interrupt an analysis

**Found by** a review of the code; see leads-history.md.

**How it showed.** A statement that waited for the latest saved views or for a source's schema outlasted its timeout, and ignored a cancel request.

**Cause.** Those calls blocked the session's thread. Only each attempt at the analysis had a timeout.

**Fix.** They run on a virtual thread, and the session waits for it, the timeout or a cancellation. One timeout covers all attempts. The same applies to
the read of enum labels, to DDL, and to the probe of `skip_unreachable_partitions`. The abandoned call continues until its own timeout.

**Test.** `AnalysisTimeoutTest.statementTimeoutEndsTheWait`, whose five cases failed without the fix. It does not cover the labels or the probe.

**Cost.** One virtual thread for each such call. Not measured.
