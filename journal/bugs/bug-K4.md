# K4: a wrong wall clock expired results and timed out takeovers

**Found by** a review of the manual's stated limits.

**How it showed.** Reproduced in tests with stored times a day in the past.

**Cause.** These ages were differences of wall clocks.

**Fix.** The log's monotonic clock bounds the age of small results and of takeovers. Result files use a clock that continues across restarts and counts at most a minute of downtime. The log's clock has steps of a minute, so an error of up to two minutes remains.

**Test.** `ReplicatedResultStoreTest.keepsAResultAcrossARestartWithTheWallClockADayAhead`, `UpgradeTest.servesReportsAndResultsOfEarlierReleaseAndFinishesItsRunningQuery`.

**Cost.** Results outlive their retention by the downtime. Reading a small result that seems expired asks the leader.
