# engine-13: a join or window over repeated text exhausted the heap

**Found by** an independent test of execution on the nodes.

**How it showed.** A join of 800,000 rows with six repeated remarks of 224 bytes ended a node with a heap of 1 GB.

**Cause.** Operators reserved 4 bytes a row for a dictionary vector. Concatenation expands the text when the batches' dictionaries differ too much, and did so twice. Partitions were likewise sized by their text, in which a NULL has one byte.

**Fix.** Everything that concatenates batches counts `getExpandedByteCount`. A concatenation expands one batch at a time. Arrays of narrow values above 16 MiB are refused when the heap is 90% full, which restarts the stage in PostgreSQL.

**Test.** `SmallHeapTest.joinReservesTheExpandedSizeOfRepeatedText`.

**Cost.** Joins over repeated text spill sooner. Not measured.
