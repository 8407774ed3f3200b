# operations-30: a non-voter that missed a reset spread old views

**Found by** an independent test of the operator's procedures.

**How it showed.** Views from before the reset replaced new ones, and the next election failed.

**Cause.** Gossip kept the highest version and commit index of any log.

**Fix.** Both are scoped by the log ID, and a node follows its leader's.

**Test.** `LogRecoveryTest.ignoresTheViewsAndCommitsOfANonVoterThatMissedAReset`.

**Cost.** None.
