# operations-160: after a reset of the query log, a restored schema cache replaced newer imports

**Found by** a developer, from a lead of the operations tests.

**How it showed.** Every node lost its disk, and a source dropped a partition's constraint. While that source was down, one node was restored from a backup that predated the reset. It and a second node then had the old schema: they skipped the partition and counted 1 row of 2. Without the reset, the query failed with 08001.

**Cause.** [Import numbers](bug-operations-100.md) derive from gateway epochs, which restart with a new log.

**Fix.** A new log's ID has its creation time in the upper bits, and import numbers start at that ID. No format changes.

**Limits.** The order of two logs relies on the wall clocks at their creation. If the later clock was set back before the earlier creation, the old cache still wins until its source is reached. So it mostly does if a development build before this fix created the old log, whose ID is random (operations-170, from an independent test of this fix). Logs of 0.2.0 held in that test.

**Test.** `ReturningGatewayTest.keepsTheImportOfANewQueryLogBesideACacheOfTheOldLog` and `LogUpgradeTest.derivesTheIdOfANewLogFromItsCreationTime`, which failed without the fix.

**Cost.** The IDs of two logs from the same millisecond differ only in 20 random bits.

**Second fix.** A cached schema, now of version 8, stores the ID of the log whose gateway imported it. Any import of the current log outranks the others, so clocks order only two earlier logs. The first test now also runs with the clock set back.
