# oversized-parameters: rows for a source exceeded the node's memory

**Found by** the generator of `memory.sql` (schema 33040), under random plans with a heap of 320 MB.

**How it showed.** A join failed with 53200, "needs 110 MB of memory", on an idle node.

**Cause.** A plan may send an estimated 64 MB to a source, whatever the node's memory, and the statement holds them twice. They cannot spill.

**Fix.** After that error, if no row has left, the query is planned again without `join_shipping` and `semi_join_reduction` (`ParameterSizeRetry`).

**Test.** `SmallHeapTest.plansAgainIfTheRowsForASourceExceedTheMemory`.

**Cost.** Such a query runs twice, and then fetches more rows. `QueryError.Cause` has one more value on the wire.
