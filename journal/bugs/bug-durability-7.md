# durability-7: a replaced voter was healthy, but had no log for a minute

**Found by** an independent test of durability.

**How it showed.** Stopping the next voter, as documented, ended the quorum.

**Cause.** The leader waited 60 s for a chunk that it had sent while the follower was down. Health ignored the log.

**Fix.** The leader sends chunks only to a live follower, and stops waiting when it goes down. Health is 503 until a voter has the log.

**Test.** `DamagedLogTest.compactsLargeEntriesAndSyncsTheSnapshotAsSoonAsAVoterReturns`.

**Cost.** A load balancer skips a new voter until then.
