# sources-16: a chunked scan read a partition that was being detached

**Found by** an independent test of the source connectors.

**How it showed.** Twice the rows, when another schema had a partition of the same name.

**Cause.** The list of a table's members ignored `inhdetachpending`, and plans name partitions without their schema.

**Fix.** The members omit such a partition, as the snapshot sees it, which is also PostgreSQL's rule.

**Test.** `PartitionedScanTest.omitsADetachingPartitionThatHasTheNameOfAnother`.

**Cost.** None.
