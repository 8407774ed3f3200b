# K58: scans of views never pause for a source's own sessions (open)

**Found by** a measurement of the sources' own latency under Crosswind's load, which was inconclusive.

**Cause.** A scan pauses between page ranges. A view has no row addresses, and a partitioned table's are usable only with grants on its partitions.

**Not fixed.** Pausing a single statement would take a cursor, which gives up the source's parallel workers and holds a connection for the pause.
That is a new kind of scan, and it was not tried. Rows are unaffected.

**Test.** `IncompleteCatalogTest.canScanAViewInPageRanges` is expected to fail.
