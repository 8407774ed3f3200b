# K30: a join failed with 53100 although its inputs fitted the spill space

**Found by** a run of the `archive` workload, and reproduced by an independent test of overload.

**How it showed.** A full join of twice 113 MB failed in 3 of 11 runs with 290 MB of spill space.

**Cause.** The join wrote a partitioned copy of both inputs while their spools stayed, and one file got only 37.5% of the space (overload-6).

**Fix.** When half of the user's spill space is taken, a join of two spooled inputs discards its partitions. It then reads the inputs once for each range of hashes, and partitions only that range.

The planner still does not know the limit. A plan that partitions between nodes, a sort, and a join of another operator's output still need a second copy, and the spools of a dropped plan stay until the query ends. Beyond the limit they fail with 53100, as documented.

**Test.** `OperatorEquivalenceTest.joinsInputsWhosePartitionedCopiesExceedTheSpillSpace`. `sortsAnInputWhoseSecondCopyExceedsTheSpillSpace` is expected to fail.

**Cost.** Such a join reads its inputs several times, at most 65; not measured.
