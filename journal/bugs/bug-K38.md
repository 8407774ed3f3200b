# K38: a current replica is not read without its primary (open)

**Found by** two central cases of `switches`.

**How it showed.** Queries failed once the primary had been unreachable for 10 s. The manual states that, but it also applies when only the nodes are cut off, and the replica is streaming and current.

**Cause.** Only a log position that was read at the primary proves a replica's lag.

**Fix.** None was built. The manual promises that no replica is read once its primary has been unreachable for the lag limit. The replica's last commit time is no substitute: it depends on two clocks, does not advance on a quiet source, and also advances behind a primary that a failover has replaced. bug-operations-10.md fixes the documented remedy, a higher limit.

**Test.** `OpenSourceBugsTest.readsAStreamingReplicaWhosePrimaryOnlyTheNodesCannotReach`, expected to fail.
