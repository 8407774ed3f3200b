# history-81: the repair of results never finished on a slow link

**Found by** an independent test of slow links.

**Symptom.** At 4 Mbit/s, the repair of 16 results of 12 MiB sent 279 MiB in 10 minutes and copied none.

**Cause.** Each of 16 uploads kept 4 MiB in one FIFO queue. Their chunks timed out there, and each upload began again.

**Fix.** Uploads to one node share the window of 4 MiB; each may always have one chunk in flight. A chunk's timeout (bug-history-80.md) may grow to 300 s, which covers the repair's 11.5 MiB at 50 kB/s.

**Test.** `ResultUploadTest` failed without the fix. In the finder's case, all 16 results were then copied in 437 s; the link needs 410 s.

**Cost.** Concurrent exports to one node together send about 4 MiB per round trip, as a single one does.
