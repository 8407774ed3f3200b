# A statement did not yield to DETACH PARTITION CONCURRENTLY

**Found by** a tester of sources as they are deployed.

**How it showed.** The DDL waited 12 s for a statement that a plain `DETACH` stopped in 0.3 s.

**Cause.** Concurrent DDL waits for the virtual transaction ID of each locker, and the monitor looked only at waits for relations.

**Fix.** Such a wait counts after 2 s. It blocks nobody else, so a chunk that is about to finish should not fail its query. The wait of an index build does not count: it is for every older snapshot, including the exporter's, so stopping a statement would fail queries of other tables and release nothing.

**Test.** `SourceConnectionTest.yieldsToAConcurrentDetachButNotToAConcurrentIndexBuild`.
