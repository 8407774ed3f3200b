# engine-lead-interval: the smallest time of an interval was no valid constant

**Found by** an independent test of execution on the nodes, as a lead.

**How it showed.** `interval '-9223372036854775808 microseconds'` failed with 22007 in any stage that PostgreSQL ran.

**Cause.** Constants are printed as their output text, which PostgreSQL cannot parse for this one time.

**Fix.** The printer spells it in microseconds. A stored value with that time can still fail with 22007 if it enters a node's
PostgreSQL as text, as in `CREATE TEMP TABLE AS`. No fix was tried: the exact text of every interval would need a special case.

**Test.** `CasesTest` with `cases/node-values.sql`. `SessionEquivalenceTest.temporaryTableStoresTheSmallestInterval` is expected to fail.

**Cost.** None expected; not measured.
