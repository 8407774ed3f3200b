# A late lookup in a moved table overtook its report

**Found by** an independent tester of the core.

**How it showed.** The keys of a lookup arrived after 6 s. Meanwhile its table was repointed, and the old rows were deleted. Of 8 such queries, 1 or 2 succeeded without a match.

**Cause.** `MovedTableCheck` took a stage's start from its worker's report. A short stage's rows arrive first, so it still seemed to have started at its dispatch. A stage that had ended on an empty input, without a snapshot, counted as an early start too.

**Fix.** A stage that is not known to have started counts as starting now, and a skipped one does not count. If a table has moved, the end of the result waits for the last reports. The tester's 24 queries now all get `40001`.

**Test.** `StageGraphTest.unreportedStageHasBegunItsReadNowAndASkippedOneNever`.

**What remains.** A running statement's report counts its wait for a new connection as execution. If only that wait makes it late, the error comes once the stage has ended, and a cursor may have fetched rows before.
