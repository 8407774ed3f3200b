# durability-18: a leader kept sending its damaged snapshot

**Found by** an independent test of durability.

**How it showed.** A replaced voter never got a log, and the leader's next restart ended the quorum.

**Cause.** Nothing verified the file.

**Fix.** The leader verifies it before sending, and writes a new snapshot from memory if that fails. The follower deletes rejected copies.

**Test.** `DamagedLogTest.replacesADamagedSnapshotOrDigest`.

**Cost.** One more read for each transfer.
