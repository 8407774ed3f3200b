# history-56: a node lacked a relation for good after its disk was full

**Found by** an independent check of clients' records under faults.

**How it showed.** A view was saved, or a source's table changed, while a node's disk was full. Once the node was healthy again, each query of that relation there still failed with 53100.

**Cause.** Any failure to create a relation was recorded as final, and only another change of the schema led to a new attempt.

**Fix.** While a relation is missing because of the disk, the private PostgreSQL's process or a lock, the node repeats the installation every 2 s.

**Test.** `UnavailableRelationTest.createsRelationsOnceTheDiskHasSpaceAgain`, which failed without the fix. An event trigger raises the error.

**Cost.** Each attempt clears the node's cache of analyses.
