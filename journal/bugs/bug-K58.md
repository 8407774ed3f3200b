# K58: scans of views never pause for a source's own sessions (open)

**Found by** a measurement of the sources' own latency under Crosswind's load, which was inconclusive.

**Cause.** A scan pauses between page ranges. A view has no row addresses, and a partitioned table's are usable only with grants on its partitions.

**Attempt.** A cursor with a pause between fetches was tried in SQL, on a view of 500,000 rows. The first `FETCH 1000` read 1,000 rows for a plain scan, but all 500,000 with a selective filter or an aggregate, which Crosswind pushes down. PostgreSQL rejects `ctid` and `TABLESAMPLE` on a view.

**Not fixed.** A cursor would pause only scans that return most rows, and hold a connection meanwhile. Page ranges need the view's definition inlined and grants on its tables. Rows are unaffected.

**Test.** `IncompleteCatalogTest.canScanAViewInPageRanges` is expected to fail.
