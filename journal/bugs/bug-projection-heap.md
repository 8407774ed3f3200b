# projection-heap: a projection of hundreds of columns exhausted the heap

**Found by** an independent test of execution on the nodes, as a lead.

**How it showed.** 500 computed text columns above a join ended a node with a heap of 320 MB.

**Cause.** A projection computed all columns for a whole batch, on each thread.

**Fix.** It takes fewer rows at a time the more columns it computes. The key sets of transfers and the keys that are sent to a source, two further leads, now count against the budgets too; neither was reproduced.

**Test.** `SmallHeapTest.projectionOfManyColumnsLimitsItsBatches`.

**Cost.** One more copy of the input of a wide projection; not measured.
