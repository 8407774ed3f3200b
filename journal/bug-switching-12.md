# switching-12: a switch repeats a statement that has just finished (open)

**Found by** an independent test of plan switches.

**How it showed.** On a link of 180 ms, a scan ended within a round trip of a switch, and a lookup read its table again. The switch still paid.

**Cause.** The replanner sees only the states that have been reported.

**Fix.** None was tried.

**Test.** `OpenPlannerBugsTest.switchDoesNotRepeatAStatementThatEndsBeforeItsCancellationArrives`, expected to fail.
