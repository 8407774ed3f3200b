# durability-17: a snapshot never finished over a slow link

**Found by** an independent test of durability.

**How it showed.** No quorum after 90 s with two of three voters up, at 4 Mbit/s.

**Cause.** The leader sent no heartbeat during a chunk, so it lost its majority and started again.

**Fix.** It sends heartbeats while it waits. Chunks have 1 MB; much smaller ones would make a long link slow, because each awaits its reply.

**Test.** `RaftVoterTest.keepsItsLeadershipWhileASnapshotChunkIsInTransit`.

**Cost.** Twice the round trips for a snapshot.
