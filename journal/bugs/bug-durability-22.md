# durability-22: large parameters filled the disks

**Found by** an independent test of durability.

**How it showed.** 461 MiB of log with heaps of 256 MB.

**Cause.** Only a count of 10,000 entries caused a snapshot, and 1,000 entries stayed after it.

**Fix.** 32 MiB of entries cause one too, or twice the last snapshot if that is more. 100 entries stay, besides the rest of their segment.

**Test.** `DamagedLogTest.compactsLargeEntriesAndSyncsTheSnapshotAsSoonAsAVoterReturns`.

**Cost.** A lagging follower needs a snapshot sooner.
