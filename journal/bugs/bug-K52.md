# K52: estimates of bursts and whole tables miss by over 30% (open)

**Found by** runs at scale; see scale-analyst-runs.md.

**How it showed.** The median error was 68% in bursts of 1,000, and 18 to 81% for whole tables.

**Cause.** The first queries of a burst are estimated before the others arrive, and an estimate is frozen. Pruned partitions are priced as a full scan. The large joins were not examined.

**Fix.** None was tried.

**Test.** `OpenPlannerBugsTest.estimatesTheMedianQueryOfABurstWithinThirtyPercent`, expected to fail. Its median error in the simulator is 66%. The whole-table runs need 20 GB sources, and have no test.
