# sources-33: an open write at a quiet primary made a current standby lag

**Found by** an independent test of the fixes to the source connectors.

**How it showed.** Queries stalled for 6 s at a standby that had every commit.

**Cause.** The WAL writer flushes whole pages, so the received log ended inside a record, and the fix of operations-29 counted that as lag.

**Fix.** A received position at a page boundary, under 32 KiB ahead of the replay, counts as replayed unless replay is paused or delayed.

**Test.** `StandbyTest.incompleteRecordOfAnOpenWriteIsNoLag`.

**Cost.** None.
