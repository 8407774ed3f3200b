# A damaged list of voters was never repaired

**Found by** an independent test of durability, as a lead.

**Symptom.** After a compaction and one flipped bit in `raft-meta.conf`, a voter followed the leader but no longer listed itself as a voter.

**Cause.** Ratis stores that file without a checksum, and after a compaction it is the only copy.

**Fix.** A follower that has caught up, and has listed other voters than its leader for 10 s, moves its log aside and copies the leader's. The leader must have a majority without it.

**Test.** `DamagedLogTest.replacesALogWhoseStoredConfigurationIsDamaged`.

**Cost.** None.
