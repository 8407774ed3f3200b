# An uncommitted entry from before an upgrade looked like a downgrade

**Found by** a review of the fix for bug-operations-81.md.

**Symptom.** A voter missed the upgrade with an uncommitted entry of a later term. Once a second voter was restored from 0.2.0, they replaced the third's upgraded log, with its acknowledged queries.

**Cause.** Any copy without an ID whose term exceeded `pre-upgrade-term` counted as downgraded.

**Fix.** The first leader also stores its own term, in `upgrade-term`, and replicates it. A copy whose term lies between the two counts as downgraded only while a majority may hold such entries. The majority alone does not suffice: after a real downgrade, one voter may be restored again.

**Limits.** With a term between the two, the files do not decide the case while the third voter is down or empty, so there is no quorum then. A downgrade that ran only in such a term is lost if one of its voters is restored again. A log that an earlier build upgraded has no `upgrade-term`, and keeps the old rule.

**Test.** `LogUpgradeTest.keepsTheUpgradedLogIfALateVoterHasAnUncommittedEntryOfALaterTerm` failed without the fix. `keepsTheQueriesOfADowngradeIfOneDowngradedVoterIsRestoredAgain` covers the other side. `keepsTheQueriesOfADowngradeBelowTheUpgradeTermIfOneVoterIsRestoredAgain` shows the lost downgrade, and is expected to fail.

**Cost.** One more file, and a field in Raft's messages and the status.

**Removed in 0.4.0.** Detecting a downgrade could lose either log, and could block elections. Both terms and the rule are deleted, so an upgraded log is again ordered by Raft's terms. Going back means restoring every node. The tests of a partial downgrade are deleted with the rule; `electsALeaderWithALateVoterOfALaterTermWhileAnUpgradedVoterIsDown` now passes.
