# history-130: a burst of large statements on a slow link delays lookups (partly fixed)

**Found by** an independent test of the fix in bug-history-121.md.

**Symptom.** Twelve clients each submit 120 kB at a follower on links of 2 Mbit/s, or six at 1 Mbit/s. Lookups wait up to 14 s, and a few fail with 57P03.

**Cause.** From the code, nothing limits concurrent uploads of parts, so a small entry waits behind one part of each. `callLeader` appends a part again after 2.5 s, which lengthens that queue.

**Fix.** `UploadWindow` limits each node's entries of statements over 40 kB in flight. The limit starts at one, and grows while such entries commit within 250 ms beyond their round trips.

| Three bursts of twelve at a follower, 2 Mbit/s, on a saturated machine | 0.4.0 | With the window |
|---|---|---|
| Slowest lookup of each burst | 5.1, 8.4 and 6.2 s | 4.0, 2.3 and 3.5 s |
| Lookups that failed with 57P03 | 1 of 22 | 0 of 108 |
| Large statements that failed with 57P03 | At least 16 of 36 | 0 of 36 |

The two versions differ in more than the window, and did not run alternately.

**Cost.** The last large statement of a burst ended after 17 to 27 s. A part that waits 15 s for the window fails its statement with 57P03.

**Open.** At 1 Mbit/s, on cold and starved nodes, a lookup still took 7 s. Statements below 40 kB are not limited.

**Tests.** `UploadWindowTest`. `LargeStatementBurstTest` allows 3 s at 1 Mbit/s, and is marked as intermittent; its one run failed.
