# switching-2: a hedge or move failed a healthy query with 72000

**Found by** an independent test of plan switches.

**Symptom.** A streaming query failed when a hedged statement ended just as its hedge was sent.

**Cause.** The hedge's stage arrived after its site had released the snapshot. Its failure discarded the whole site, including the
running plan's finished stages, and no retry was allowed after the first row.

**Fix.** A hedge's failure discards only its own stage. After the first row, the same plan is now retried on usable sites,
provided that no stage whose rows have left is discarded; that covers a move, which cannot be undone.

**Test.** `StageGraphTest.failureOfHedgeAtSharedSiteLeavesThePlanIntact` and
`StageFailureTest.sourceNoneOfWhoseRowsHasLeftIsRetried`.

**Cost.** Not measured; none is expected.
