# durability-23: losing `results.clock` expired new results

**Found by** an independent test of the fix for K4, which caused it.

**How it showed.** After a long stop and a later power loss on XFS, both copies were deleted.

**Cause.** Without the file, the clock jumped to the wall clock, by all uncounted downtime.

**Fix.** It continues from the newest result's time.

**Test.** `ReplicatedResultStoreTest.keepsAResultAcrossARestartWithTheWallClockADayAhead`.

**Cost.** Results are then kept for up to one more retention time, as they are after the upgrade.
