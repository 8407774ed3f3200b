# history-121: a large statement beside result transfers stopped the query log

**Found by** an independent test of exports on slow links.

**Symptom.** While results filled the leader's links of 4 Mbit/s, one statement of 120 kB made every node refuse all queries for 25 s.

**Cause.** A command's parts had 96 KiB. A message above 64 KiB waits in the bulk queue, behind megabytes of results, and every later log entry waited for it.

**Fix.** A part has at most 60 KiB, so it stays on the control connections, both to the leader and to its followers. With one follower stopped, the statement and all 100 lookups then succeeded, the slowest lookup in 2.6 s.

**Test.** `ClusterTest.commitsALargeQueryWithoutTheBulkQueue`.

**Cost.** A large command needs about 1.6 times as many commits, and one of 60 to 96 KiB needs three instead of one. No format changed.
