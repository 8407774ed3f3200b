# A moved copy or group member passed the moved table's check

**Found by** an independent tester of the limits.

**How it showed.** One of two copies, or one member of a group, was replaced, and its rows were deleted 2.2 s later. 4 of 4 joins whose keys came late returned a count of 0.

**Cause.** Copies and groups counted as moved only if none of their tables remained.

**Fix.** `TableConfig.listMovedSources` adds the sources of removed copies and members, whose snapshots `MovedTableCheck` then checks.

**Test.** `TableConfigTest.onlyARemovedCopyMayLoseItsRows`.

**Open.** Rows that move to a group's new member from one that stays are not noticed. Counting each new member as a move would fail late reads and takeovers whenever a group grows; that was not tried, and has no test.
