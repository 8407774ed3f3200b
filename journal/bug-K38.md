# K38: a current replica is not read without its primary (open)

**Found by** two central cases of `switches`.

**How it showed.** Queries failed once the primary had been unreachable for 10 s. The manual states that, but it also applies when only the nodes are cut off, and the replica is streaming and current.

**Cause.** Only a log position that was read at the primary proves a replica's lag.

**Fix.** None was tried. bug-operations-10.md fixes the documented remedy, a higher limit.

**Test.** `OpenSourceBugsTest.readsAStreamingReplicaWhosePrimaryOnlyTheNodesCannotReach`, expected to fail.
