# overload-13: a grouping with many `max(text)` exhausted the heap

**Found by** an independent test of the fixes for overload.

**How it showed.** Eight pivots with 60 such aggregates ended a node with a heap of 1 GB.

**Cause.** A table fed a whole batch to every accumulator before it reserved their growth.

**Fix.** It takes slices whose estimated growth is 4 MiB.

**Test.** `SmallHeapTest.groupingReservesManyTextStatesInSlices`.

**Cost.** One more copy of the input of such a grouping; not measured.
