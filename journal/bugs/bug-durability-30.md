# durability-30: a voter that missed a downgrade won the next upgrade

**Found by** an independent test of upgrades.

**Symptom.** Two voters were downgraded from their copies and acknowledged queries. After the next upgrade, the third voter's abandoned log replaced theirs.

**Cause.** A copy without an ID always counted as an older copy of an upgraded log.

**Fix.** A voter stores its last term in `pre-upgrade-term` when its log gets an ID, and gossips it. A copy without an ID that has a later term has run under 0.2.0 since. It does not vote for the upgraded log, and is not older than it. Preferring any majority without an ID would have been shorter, but two restored backups would then discard an upgraded log.

**Open.** A log that an earlier build upgraded has no such file, and still wins.

**Test.** `LogRecoveryTest.keepsTheQueriesOfADowngradeThatOneVoterMissed`, which failed without the fix, and `keepsTheUpgradedLogIfTwoVotersAreRestoredWithoutADowngrade` for the other side.

**Cost.** One more file and status field. A voter that missed the upgrade with uncommitted entries of a later term forms no majority with an upgraded one until the third is up.
