# switching-12: a switch repeats a statement that has just finished

**Found by** an independent test of plan switches.

**How it showed.** On a link of 180 ms, a scan ended within a round trip of a switch, and a lookup read its table again. The switch still paid.

**Cause.** The replanner sees only the states that have been reported.

**Fix.** A statement that is within a round trip of its expected end counts as finished. One that ends earlier than expected can
still be repeated, because no coordinator can know that before the report arrives.

**Test.** `OpenPlannerBugsTest.switchDoesNotRepeatAStatementThatEndsBeforeItsCancellationArrives`.

**Cost.** Such a switch is not made even if it would pay. Not measured.
