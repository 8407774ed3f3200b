# A detached partition lost its parent's policy

**Found by** a tester of clients and connectors.

**How it showed.** After `DETACH PARTITION` of a restricted table, a wildcard grant read the detached table without filter or masks.

**Cause.** The other names of restricted rows followed from the current parents and the former names, but not from former parents.

**Fix.** An import records each ancestor that a table has lost as a possible former name of its rows, which only policies read. The record follows a rename of either table. It also counts for a restricted view of the ancestor.

**Limit.** A table that no import saw as a readable child is a copy, which nothing identifies.

**Cost.** Restricted users need an exact grant for a detached table, as they did while it was attached.

**Test.** `PolicyGuardTest.detachedPartitionStaysHidden`.
