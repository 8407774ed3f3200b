# overload-7: idle cursors exhausted the heap

**Found by** an independent test of overload.

**How it showed.** 33 partly fetched cursors on a table with 20 partitions ended a node with a heap of 1 GB.

**Cause.** Each stream of a result kept two decoded batches, outside every budget, until the client read on.

**Fix.** `SpoolUnion` merges streams without decoding them. `ResultDecoder` decodes at most four batches of a result, references them weakly, and gives a SQL client slices of 32 KiB.

**Test.** `SmallHeapTest.idleCursorsRetainNoDecodedBatches`.

**Cost.** One more copy of each row for a SQL client, and at most four decoding threads for a result. Not measured.
