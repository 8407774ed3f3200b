# durability-5: one flipped bit lost acknowledged entries on every voter

**Found by** an independent test of durability.

**How it showed.** A voter truncated its open segment at the bit and elected a lagging voter, which overwrote the intact third log.

**Cause.** Ratis's `WARN_AND_RETURN` policy treats all damage as a torn write, and reports nothing.

**Fix.** `StoredLog` reads the files before Ratis starts. If data follows the last readable entry, a synced file `incomplete` marks the copy. Such a voter, and one that started empty, abstains until it has committed an entry of the current term, or until all voters are up and the newest log wins. The `EXCEPTION` policy was not used: a power loss that tears two logs would stop the cluster for good.

**Test.** `DamagedLogTest.electsNoLeaderWithTheVoteOfADamagedSegment`, `DamagedLogTest.recoversAfterAPowerLossHasTornEveryLog`.

**Cost.** A start reads the log twice. A voter with a torn write forms no majority with one other voter while the third is down.
