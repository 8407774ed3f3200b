# sources-55: after a node's restart, a streaming standby whose replay was behind was read again (partly open)

**Found by** an independent test of the fix of history-48.

**How it showed.** With the primary's clock 60 s ahead, a restarted node answered for 10 s without a commit from over 20 s before.

**Cause.** A new gateway had no proof from log positions yet, and took the negative age of the last replayed commit for 0.

**Fix.** A commit that is over 1 s in the future of both clocks proves nothing. One that only looks younger still counts (bug-history-48.md).

**Failed attempt.** Proving a streaming standby only by log positions is exact, but a new gateway then refuses one that is within the limit and not yet
caught up, and a delayed one for its whole delay. `StandbyTest.standbyAtTheUrlIsReadOnlyWithinTheLagLimit` failed, so it was undone.

**Test.** `SkewedStandbyTest.commitInTheFutureOfBothClocksProvesNothing`, which failed without the fix.

**Cost.** Under such a clock, a new gateway reads the standby only once it streams and has caught up.

**Review.** An independent check found that the edit of `SkewedStandbyTest` let two mutants pass that the old test had caught. The streaming case is restored, and `commitWithinTheToleratedSkewAgesFromItsFirstObservation` covers the other, as that check proposed.
