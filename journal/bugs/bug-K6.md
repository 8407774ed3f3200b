# K6, history-7: a partition was skipped by a constraint that no longer existed

**Found by** a review of the manual's stated limits (K6), and an independent check of clients' records under faults.

**Symptom.** Rows were missing until the next poll, and for longer at a node that had been paused (history-7).

**Cause.** No statement reads a skipped partition, so nothing verified its proof.

**Fix.** Each execution asks the primary of every proven partition for its definition hash, on the gateway's control connection,
and releases no row before the answers. All are asked, because keys, limits and switches also skip partitions at run time. Equal
requests within 10 ms are shared. One case remains: a source that is unreachable keeps its last
proof, since its outage must not fail other regions' queries. `trust_values` asks nothing. bug-history-35.md completes this fix.

Nobody can learn of DDL at an unreachable source, so such an answer says what it rests on. The report's `snapshots` has an entry for that source with `snapshot` null and
the proof's time, and `warnings` and an SQL warning name both. The time is the later of the source's check at the import and this node's last confirmation. A gateway's polls are
later, but the gateway may be cut off with its source, and publishing each poll would make every node install a new catalog.

**Test.** `StaleCatalogTest.partitionIsNotSkippedByADroppedConstraint` and `IncompleteCatalogTest.queryThatSkipsAnUnreachableSourceNamesItsLastProof`.

**Cost.** A query of such a table takes at least a round trip to its farthest primary, and waits while a gateway is replaced.
Estimates include the round trip. Not measured.
