# operations-18: the remedy for `no quorum` did not work with an empty voter

**Found by** an independent test of the operator's procedures.

**How it showed.** One complete and one empty voter formed no majority.

**Cause.** The manual was wrong. The empty voter may have acknowledged an entry that only the third has now, and neither live node can know that, so it must not vote.

**Fix.** Health lists the voters without a complete log. The manual gives a procedure that works, copying the last log, and says what it can lose.

**Test.** `LogRecoveryTest.formsAQuorumAfterTheOperatorCopiesTheLastLogToAnEmptyVoter`.

**Cost.** None.
