# Late binding repeated a move that a review had undone

**Found by** a reading of `LateBindingTest`'s log, after a lead from an independent test of plan switches.

**How it showed.** While both servers of a source filled with blocked statements, a statement moved between them up to five times within seconds.

**Cause.** Late binding moves a queued statement to a free slot. It is slow there, so a review moves it back into the queue. That frees the slot, which is offered again.

**Fix.** Late binding declines a move that equals its last one for that source. Reviews can still move the statement, and each needs a larger gain than the last.

**Failed attempt.** Keeping reviews away from a moved statement while it is queued does not reach this case: all 11 moves by a review in two runs took a running statement.

**Test.** `LateBinderTest.doesNotRepeatAMoveThatAReviewHasUndone`.

**Cost.** If the other server recovers, that statement waits for its next review, about 4 s.
