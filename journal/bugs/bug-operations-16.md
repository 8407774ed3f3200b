# operations-16, operations-22: a cluster was identified by its first node's address

**Found by** an independent test of the operator's procedures.

**How it showed.** After `nodes` was reordered, a new gateway did not fence the old one (14 connections for a limit of 8). Two one-node clusters with the default address ended each other's connections.

**Cause.** The fence's tag was a hash of that address.

**Fix.** The tag is a hash of the query log's random ID and, since sources-31, of the gateway's own address. A gateway still cannot end the connections of another role, which PostgreSQL forbids.

**Test.** `SourceConnectionTest.fencesOnlyANodeOfItsOwnCluster`.

**Cost.** None.
