# operations-32: a former voter answered from a frozen state

**Found by** an independent test of the operator's procedures.

**How it showed.** A resubmitted key returned an expired query's ID.

**Cause.** Retiring deleted the files, but not the state in memory.

**Fix.** It clears both.

**Test.** `VoterChangeTest.foundsNoSecondLogWhenTheOnlyVoterRoleMovesToANodeThatStartsFirst`.

**Cost.** None.
