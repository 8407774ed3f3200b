# operations-112: a restored voter voted a downgrade's queries away

**Found by** an independent test of upgrades and restores.

**Symptom.** Voter c missed a downgrade of a and b, and b was then restored again. In 4 of 8 starts, b and c replaced the log of the live a, with an acknowledged query and a view.

**Cause.** A voter refused the upgraded log only if its own copy had run under 0.2.0 since, not if a live peer's had. It voted for whichever of a and c asked first.

**Fix.** A live peer's downgraded copy also counts as newer than the upgraded log.

**Test.** `LogRecoveryTest.keepsTheQueriesOfADowngradeIfOneDowngradedVoterIsRestoredAgain` had passed by that race, also in five repetitions. It now asserts the restored voter's choice of candidates, and failed without the fix.

**Cost.** None measured.
