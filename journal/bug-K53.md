# K53, K54: bursts of 200 queries are partly refused (open)

**Found by** `experiment burst`, and runs with 60 sources.

**How it showed.** Two of five bursts had 9 and 87 refusals, and ended after 2 s (K53). With 60 sources, 70 and 53 of 2,647 queries were refused, and at ten times the load the query log answered too late for 42 (K54).

**Cause.** Inferred for K53: the backlog is not discounted until a merged scan of that statement has been measured. K54's bursts exceeded the one-core sources; the log's delay is unexplained.

**Fix.** None was tried. The runs with 60 sources were not repeated.

**Test.** `OpenClusterBugsTest.admitsABurstThatMergedScansFinishWithinTheQueueLimit`, which fails intermittently. In one run, 71 of 200 queries were refused, and the rest had ended after 1.5 s.
