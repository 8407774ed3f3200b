# overload-2: a burst of small groupings exhausted the heap

**Found by** an independent test of overload.

**How it showed.** 200 queries with two `count(DISTINCT)` over 50,000 rows were accepted, and ended a node with a heap of 1 GB.

**Cause.** Any number of Java stages ran at once. Each had 1 MiB outside the budget for each hash table of each thread, the batch that filled the table, and 2 MiB for each partition buffer.

**Fix.** That memory counts against an overhead budget of a sixth of the heap. Once half of it is used, threads share hash tables and buffers are flushed early.

`OperatorSlots` limits the stages that join, group or sort. One for each 128 MiB of heap may start before its inputs are complete. The others wait for their inputs and then for a slot. A plain semaphore would deadlock, because a consumer could hold the permit that its producer needs.

**Test.** `SmallHeapTest.burstOfGroupingsQueuesInsteadOfExhaustingTheHeap`.

**Cost.** Beyond that number of concurrent stages, a stage no longer overlaps with its inputs, and a `LIMIT` above a join cannot end them early. Not measured.
