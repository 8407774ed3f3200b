# operations-81, operations-82: the term of an upgrade belonged to one copy of the log

**Found by** an independent test of upgrades.

| Bug | Symptom |
|---|---|
| operations-81 | A voter was a term behind at the upgrade. Later one peer's backup was restored and the other was upgraded late. Their copies replaced its log, with acknowledged queries and views. |
| operations-82 | A voter started after the upgrade's first election, and then missed a downgrade. At the next upgrade its log replaced the others'. |

**Cause.** Each voter took `pre-upgrade-term` (bug-durability-30.md) from its own copy, which could be behind or empty.

**Fix.** A leader sends its value with each append and snapshot, and a follower stores the higher one before it accepts them.

**Limit.** An uncommitted entry of a later term still looked like a downgrade (bug-operations-lead-uncommitted-term.md). Comparing the voters' current terms instead would miss a downgrade after a failed election.

**Test.** `LogUpgradeTest.keepsTheUpgradedLogOfAVoterThatWasATermBehindAtTheUpgrade`, and the second case of `keepsTheQueriesOfADowngradeThatOneVoterMissed`. Both failed without the fix.

**Cost.** One more field in Raft's messages.
