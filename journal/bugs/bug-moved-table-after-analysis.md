# A query that waited after its analysis missed a moved table's rows

**Found by** an independent tester of the core. The waiting portal was found while fixing it.

**How it showed.** 16 joins of a new shape arrived just before an edit repointed one of their tables. The old rows were deleted 2.2 s after every node had the edit, and 11 to 14 joins returned a count of 0.

**Cause.** `MovedTableCheck` compared the configuration with the one at the attempt's start. A query that had waited in the slow start or for planning was analyzed with the old entry, and started with the new one, so nothing seemed to have moved. A portal that is bound before an edit and executed after it had the same fault.

**Fix.** The check compares the entries of the query's analysis. Its 2 s count from the submission or the edit, whichever was first. The tester's burst now gives 2 right answers, 12 times `40001` and 2 refusals.

**Test.** `RedefinedRelationTest.queryThatWasAnalyzedBeforeAMoveMissesNoRow`.
