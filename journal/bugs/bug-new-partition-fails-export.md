# A new partition or child failed a running export

**Found by** a tester of sources as they are deployed.

**How it showed.** A chunked export of a table with a default partition failed with `40001` when an empty partition was created or attached. So did one of an inheritance parent when a member gained a child.

**Cause.** Each chunk checked its partition's whole definition. That of a default partition has its siblings' bounds, and that of a parent its children.

**Fix.** A chunk reads with `ONLY`, and PostgreSQL uses the bounds of a named partition only under `constraint_exclusion = on`. So the chunk sets it to `partition`, and checks a hash without bounds and children. Ignoring the bounds alone would lose the rows that have moved from the default partition to the new one.

**Limit.** The first child of a plain table still invalidates a snapshot, because its statements have no `ONLY`. So does a new partition before the chunks are listed, or before a later statement on the parent.

**Test.** `PartitionedScanTest.chunkOutlivesANewPartition` and `chunkOutlivesANewInheritanceChild`.
