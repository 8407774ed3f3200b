# operations-180, operations-181: a voter blocked the replacement of its own unusable log

**Found by** an independent test of the fix in bug-operations-150.md, from which both were regressions.

**Symptom.** A restored former only voter never copied the log when the role returned to it, and restarts then lost a view. A damaged voter was not repaired while a new voter was down.

**Cause.** A log that cannot start reports no voters, so its node counted itself against the leader in `mayLeadMinority`.

**Fix.** That check does not protect a log that has not started from a leader with the [same configured voters](bug-operations-190.md).

**Test.** `VoterChangeTest.replacesTheBackupOfAFormerOnlyVoterWhenTheRoleReturnsToIt` and `repairsADamagedVoterWhileNewVotersAreDown` failed without the fix. Both original cases hold.
