# overload-40: one user's long joins took every Java slot of a small heap

**Found by** an independent test of the fix in bug-overload-32.md, which had caused it.

**How it showed.** With a heap of 320 MB and six long joins of one user, another user's join of 0.2 s waited for 25 s.

**Cause.** `SlotScheduler` keeps only the connections above its slot limit for other users. The new maximum of four was below that limit.

**Fix.** The slot limit stays below the maximum.

**Test.** `OperatorSlotsTest.oneUsersLongStagesLeaveASlotForAnotherUser`, which failed without the fix.

**Cost.** Below 384 MiB of heap, one user runs one stage fewer at a time.
