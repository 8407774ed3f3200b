# overload-32: a burst of groupings ended a node with a small heap on slow cores

**Found by** `make test` on two cores.

**How it showed.** The node of `SmallHeapTest.burstOfGroupingsQueuesInsteadOfExhaustingTheHeap` exited once. Its log was not kept, and eight repetitions
passed, so the `OutOfMemoryError` is inferred: in six of them, up to 307 of its 320 MB were in use after a full collection.

**Cause.** `OperatorSlots` derived its slots from the heap, but `LocalSlots` raises any count to five, and doubles it for stages that run for over a second.
On slow cores all do, so twelve stages ran in a heap that was sized for two with streaming permits and two with slots.

**Fix.** At most twice as many stages hold slots as there are streaming permits.

| Six bursts on two cores | Full collections | MB in use after them: median, maximum | Time, s |
|---|---|---|---|
| Before, on cores that other work shared | 191 | 270, 307 | 163 |
| After | 79 | 180, 258 | 112 |

**Test.** `OperatorSlotsTest.heapLimitsTheStagesThatHaveTurnedOutLong`, which failed without the fix.

**Cost.** Fewer long stages fill the slots: four instead of ten with 320 MB, and 16 instead of 20 with 1 GB on eight cores. The recommended heap is unaffected.
