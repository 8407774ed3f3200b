# history-16: a result went back to a node where it had not fitted

**Found by** an independent check of clients' records under faults.

**How it showed.** 53100 after two nodes, although two others had room.

**Cause.** Each handover chose a node of the owner's region.

**Fix.** Nodes that stay available pass a query around a ring, ordered by region and ID.

**Test.** `ClusterTest.handsAQueryToThreeDifferentNodes`.

**Cost.** All such queries of one node go to one successor.
