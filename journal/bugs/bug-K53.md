# K53, K54: bursts of 200 queries are partly refused (partly fixed)

**Found by** `experiment burst`, and runs with 60 sources.

**How it showed.** Two of five bursts had 9 and 87 refusals, and ended after 2 s (K53). With 60 sources, 70 and 53 of 2,647 queries were refused, and at ten times the load the query log answered too late for 42 (K54).

**Cause.** `ClusterTelemetry` wrapped each stage's tracker in a lambda, which dropped `markMerged` and `markUnchunked`. Every member of a merged statement therefore reported the whole statement's time as its own: a server's work factor rose from 1 to 18 within a burst, and its backlog was never discounted. Apart from that, a backlog is not discounted until one merged scan of its statement has been measured. K54's bursts exceeded the one-core sources; the log's delay is unexplained.

**Fix.** The wrapper passes both calls on. Before, three bursts had 42, 13 and 0 refusals, and three on other cores had none; afterwards six on the first cores had none. The runs with 60 sources were not repeated.

**Test.** `StageTrackingTest`. The first burst of a statement is in `OpenClusterBugsTest.admitsABurstThatMergedScansFinishWithinTheQueueLimit`, which fails intermittently. In one run before the fix, 71 of 200 queries were refused, and the rest had ended after 1.5 s.

**Cost.** None.
