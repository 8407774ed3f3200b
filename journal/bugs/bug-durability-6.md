# durability-6: a received snapshot was never synced

**Found by** an independent test of durability.

**How it showed.** After a power loss the snapshot had 0 bytes, and the segments before it were deleted.

**Cause.** Ratis writes and renames a received snapshot without a sync.

**Fix.** The state machine syncs it in `pause`, before the rename. The transport syncs the directory before it replies.

**Test.** `DamagedLogTest.compactsLargeEntriesAndSyncsTheSnapshotAsSoonAsAVoterReturns`.

**Cost.** A few syncs for each installation. The test observes the sync through Flight Recorder; it cuts no power.
