# operations-19: a backup from before a reset won the election

**Found by** an independent test of the operator's procedures.

**How it showed.** No quorum with all voters up, then 404 for 36 acknowledged IDs.

**Cause.** All logs had one identity.

**Fix.** The first leader chooses a random ID, which every Raft message carries and each voter syncs before it stores an entry. Voters ignore other logs, and one whose ID differs from the leader's moves its log aside. The ID is a file, not an entry, because a restarted voter applies no entry before the election. A backup that 0.2.0 wrote has no ID, so an upgraded log still takes it for its own.

**Test.** `LogRecoveryTest.discardsALongerLogFromBeforeAReset`. The remainder has no test: a backup whose `log-id` was deleted lost no query in two attempts, one with the other voters up and one with all starting together.

**Cost.** A new file, `query-log/log-id`.
