# Removing a live and a dead voter together never finished

**Found by** an independent review of the code.

**Symptom.** After such an edit, three voters stayed three.

**Cause.** The leader tried only the first surplus voter, whose removal left no live majority.

**Fix.** Dead voters are removed first.

**Test.** `VoterChangeTest.removesALiveAndADeadVoterInOneEdit`.

**Cost.** None expected; not measured.
