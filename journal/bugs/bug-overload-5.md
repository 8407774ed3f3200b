# overload-5: concurrent sorts in the private PostgreSQL filled the disk

**Found by** an independent test of overload.

**How it showed.** Eight sessions filled the disk, and the node could no longer write its query log.

**Cause.** `temp_file_limit` applies to each process.

**Fix.** The monitor of the backends' memory also sums their temporary files every 100 ms, and ends the largest backend with 53100 above 30% of the disk.

**Test.** `BackendMemoryMonitorTest.limitsTheTemporaryFilesOfAllBackendsTogether`.

**Cost.** One directory listing every 100 ms while a backend is busy; not measured.

The test's first version failed now and then. Its cursors could scroll, which takes 18 instead of 14 bytes a row, so the smaller file was briefly the largest when the limit was crossed.
