# Replica collations: a replica with another ICU version gave other rows

**Found by** an independent test of sources and their schemas, as a lead.

**How it showed.** With ICU 78 on the nodes and the primary, and ICU 75 on a replica, a count of `w < 'a'` over supplementary characters was 5,532 instead of 6,407, in three of three runs.

**Cause.** Only the primary's libraries were compared with the nodes', and the replica ran the same pushed-down comparison.

**Fix.** A log position carries the server's versions of the C library and ICU. A replica whose versions differ from its primary's has no lag proof, so it is not read. Its gateway logs both versions. Comparing at the nodes instead would not be enough: the replica's text indexes are in the primary's order.

**Test.** `StandbyTest.replicaWithOtherCollationVersionsIsNotRead`, which failed without the fix.

**Cost.** Such a replica is unused, even by queries without text. The file of lag proofs has version 2.
