# K64: two plans fetch all rows although the sources could reduce them

**Found by** `FetchedRowsTest`, whose two cases had been changed instead.

**How it showed.** A `lag` over whole partitions fetches 6,000,000 rows instead of at most 10, and a split sum 6,100,000 instead of at most
400,000, by the planner's estimates. The answers are right.

**Cause.** The cost model predicts that the nodes do this work faster than the sources.

**Fix.** None: only speed is at stake, and no change of the cost model was tried. The original cases are restored beside the changed ones,
as expected failures.

**Test.** `FetchedRowsTest.evaluatesAWindowOverWholePartitionsAtTheSources` and `splitsSumsOnAJoinKeyWithManyValues`.

**Cost.** None.
