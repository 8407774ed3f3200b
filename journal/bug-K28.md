# K28: few connections keep one transaction open without limit (open)

**Found by** a review of the manual's stated limits.

**How it showed.** After 12 s of overlapping queries, the source's oldest transaction is 12 s old with `max_connections: 7`. With 8, it has been replaced.

**Cause.** A single exporter cannot end its transaction while any query uses one of its snapshots.

**Fix.** None was tried. Rotating one exporter would make new queries wait for the oldest running one.

**Test.** `OpenSourceBugsTest.rotatesTransactionsUnderOverlappingQueriesWithFewConnections`, expected to fail. `rotatesTransactionsUnderOverlappingQueries` is its control.
