# A power loss could drop the audit line of a query that ran

**Found by** a reading of the promises.

**How it showed.** It did not show in a run: lines were written without a sync.

**Cause.** The log relied on the page cache.

**Fix.** A request waits until its line is synced. Lines that arrive during one sync share the next, a rotation syncs the old file, and a new file syncs its directory.

**Test.** `AuditLogTest.keepsEveryLineOfConcurrentWritersAcrossRotations` covers the grouping. No test cuts the power.

**Cost.** One sync before each audited request, so a disk with slow syncs adds that time to each query. Median milliseconds of one restricted user's queries on one node, in three alternating runs on three cores of a busy machine. The second row has every other change of 0.5.0 until then too, including those of policies.

| | SQL, 1 row | SQL, 100,000 rows | HTTP, 1 row | HTTP, first page of 100,000 rows |
|---|---|---|---|---|
| Before | 9.5, 8.9, 10.1 | 62, 49, 65 | 19.0, 16.1, 17.6 | 62, 62, 67 |
| After | 11.9, 8.2, 9.9 | 67, 49, 60 | 25.0, 18.1, 17.7 | 63, 52, 48 |
