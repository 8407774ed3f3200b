# A late lookup in a moved table overtook its report

**Found by** an independent tester of the core.

**How it showed.** The keys of a lookup arrived after 6 s. Meanwhile its table was repointed, and the old rows were deleted. Of 8 such queries, 1 or 2 succeeded without a match. A query whose statement was held up by a cut link for 4.5 s returned a count of 0.

**Cause.** `MovedTableCheck` took a stage's start from its worker's report. A short stage's rows arrive first, so it still seemed to have started at its dispatch. And a statement starts when it is sent, whereas its snapshot is taken when it arrives.

**Attempt.** Counting an unreported stage as starting now fixed the lookups, but not the cut link. Using the arrival of the first rows would fail every long statement whenever its table gains a partition.

**Fix.** A stage reports when its source was first known to have the snapshot: by a sample of the backend, MySQL's first result, a row or the statement's end. Until then the snapshot counts as taken now. If a table has moved, the end of the result waits for the last reports. Both cases now give `40001`.

**Tests.** `StageGraphTest.snapshotCountsAsTakenNowUntilItsSourceHasConfirmedIt`, and `RedefinedRelationTest.silentStatementThatBeganBeforeAMoveSucceeds` against needless failures.

**Cost.** The confirmation takes a sample's interval and a round trip out of the 2 s.
