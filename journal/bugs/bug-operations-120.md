# operations-120: an upgraded majority elected no leader beside a downgraded voter

**Found by** an independent test of the fix for bug-operations-112.md, which caused it.

**Symptom.** Voters b and c had run with the upgraded log while the downgraded a was down. After a start of all three, there was no quorum.

**Cause.** b and c withheld their votes for a's sake, but a voter with the upgraded log cannot vote for a copy without an ID.

**Fix.** Only a voter that does not have the upgraded log prefers a downgraded peer.

**Test.** `LogUpgradeTest.upgradedMajorityElectsALeaderBesideADowngradedVoter` failed without the fix.

**Cost.** None. The entries that only a has are lost, as after any rollback of one voter while the other holder is down.

On a build with this bug, `replacesABackupWithoutALogIdFromBeforeAReset` timed out once. Its restored voter also looks downgraded, so the cause is probably the same.
