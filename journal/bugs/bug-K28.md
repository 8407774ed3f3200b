# K28: few connections keep one transaction open without limit (fixed from 5 connections on)

**Found by** a review of the manual's stated limits.

**How it showed.** After 12 s of overlapping queries, the source's oldest transaction is 12 s old with `max_connections: 7`. With 8, it has been replaced.

**Cause.** A single exporter cannot end its transaction while any query uses one of its snapshots.

**Fix.** There is a second exporter from `max_connections: 5` on. Below that it would leave at most two connections for statements and imports, and rotating one exporter would make new queries wait for the oldest running one, which can deadlock across two sources. So limits of 2 to 4 keep the bug.

**Test.** `OpenSourceBugsTest.rotatesTransactionsUnderOverlappingQueries`; the same check failed with 7 connections before. `rotatesTransactionsUnderOverlappingQueriesWithFewConnections` now has 4, and is expected to fail.

**Cost.** Limits of 5 to 7 run one statement fewer at a time.
