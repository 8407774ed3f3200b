# durability-9: a flipped bit in `reports/` was served as a result

**Found by** an independent test of durability.

**How it showed.** `total=400500` instead of 500500, also after a restart.

**Cause.** The files had no checksum, and snapshots copied their bytes.

**Fix.** Each record has a CRC-32C in memory. After a failed read the leader answers, and the voter replays its log.

**Test.** `DamagedLogTest.rebuildsDamagedReportFilesInsteadOfServingThem`.

**Cost.** Four bytes of heap for each query.
