# history-110: false refusals after a gateway's repeated failover (open)

**Found by** an independent test of admission after failovers.

**Symptom.** On healthy links of 100 Mbit/s, 10 to 19 of 30 queries were refused 4 s after a gateway failed again. That happened in 6 of 13 bursts, and in 4 of 19 before the fix for bug-history-85.md.

**Cause.** Unknown. It is not a low saturated rate from an earlier burst, as first assumed. In a traced run that refused 20 of 30 queries, every such rate was 10 to 12 MB/s, and the failed node's link had reported over 85 Mbit/s before its fault. Admission still predicted about 1 s for each query. The path's current rate and the estimated bytes were not traced.

**Failed attempt.** The first report blamed the inherited link rate of bug-history-85.md, so that was limited to links with a backlog of 1 s. Four bursts then had no refusal, but 88 of 132 queries ran late in that bug's case. The change was undone.

**A second attempt** fixed an error in the saturated rate. `StatementMonitor` omitted the bytes of statements that finished between two samples, and counted those of a shared connection once for each statement. It now counts each connection's bytes once; `SaturatedTransferTest` shows the omission. With that fix, 3 of 6 bursts were still partly refused.

**Test.** `RepeatedFailoverTest` submits such a burst after each of two or three failovers on an emulated WAN, and is marked as intermittent. It has not shown the refusals yet.
