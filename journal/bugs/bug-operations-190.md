# operations-190: a restarting only voter moved its intact log aside for a former one

**Found by** an independent test of the fix in bug-operations-180.md, from which it was a regression.

**Symptom.** A former only voter ran with its old configuration file, after a restore or a reset. When the current one restarted, it lost its views and IDs.

**Cause.** An only voter's start is refused until it has heard from the other nodes. That fix let any leader replace a log that had not started.

**Fix.** Only a leader with the same configured voters may.

**Limit.** From the code, the log is still replaced if the former voter is elected with its old file and gets the current one while the other is down. That is the open case of bug-operations-150.md.

**Test.** `VoterChangeTest.keepsTheLogOfTheOnlyVoterBesideAFormerOneWithItsOldConfiguration` failed without the fix. Both original cases hold, as do those of bug-operations-180.md.
