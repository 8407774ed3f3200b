# durability-8: a damaged digest left a voter with an empty state

**Found by** an independent test of durability.

**How it showed.** The voter won a later election and never became ready, so the cluster had no quorum.

**Cause.** Ratis returns no snapshot if any digest is malformed.

**Fix.** `StoredLog` verifies the digests, the newest snapshot and that the segments continue from it. Otherwise the log counts as damaged, and the leader's replaces it.

**Test.** `DamagedLogTest.replacesADamagedSnapshotOrDigest`.

**Cost.** A start reads the snapshot twice.
