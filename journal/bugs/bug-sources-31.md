# sources-31: a copied cluster fenced its original

**Found by** an independent test of the fixes to the source connectors.

**How it showed.** A cluster started from a copy of a data directory, on other addresses, kept ending the original's source sessions.

**Cause.** The fix of operations-16 made the log's ID the whole identity.

**Fix.** A tag covers the log's ID and one node's address. A gateway fences the tags of every node that its configuration has listed since it started.

**Test.** `SourceConnectionTest.fencesOnlyANodeOfItsOwnCluster`.

**Cost.** None.
