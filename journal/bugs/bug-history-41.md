# history-41, history-50: a result under 2 KiB expired before its query succeeded

**Found by** an independent check of clients' records under faults.

**How it showed.** With a retention of 20 s and 26 s without a quorum, `succeeded` was followed at once by 410.

**Cause.** The age counted from the last row, on the wall clock. The log's clock counts from the commit, but it advanced by whole minutes, so it was trusted only to within a minute.

**Fix.** The log's clock advances by the measured time, in steps of at most a sixtieth of the retention plus a second (1.5 to 60 s). A result expires once that clock has run for the retention plus one step since the commit.
The wall clock must agree, because a longer retention or an earlier release took longer steps, unless it lags the log's clock by over a minute. No step exceeds 60 s, since a longer one would expire a command's uploaded parts.

**Rejected.** The time at which a voter applied the entry is exact, but a restart replays the entry, and an expired result would return. A time stamp in the entry may precede its commit by the whole outage.

**Test.** `QuorumLossTest.retentionOfAnInlineResultStartsAtTheCommit`, which failed without the fix, and `ClusterTest.retentionEndsOnANodeWhoseWallClockIsBehind`.

**Cost.** A small result stays up to two steps longer, plus any time without a quorum. With a retention under a minute, the log gets an entry every second or so while it holds queries. A node that neither votes nor ran the query asks the leader once more for each read.
