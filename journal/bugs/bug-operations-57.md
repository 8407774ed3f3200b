# operations-57, operations-58, history-34: two remaining effects of proof checks

**Found by** an independent test of the catalog's fixes.

**Symptom.** If one DDL statement commits at a source and the next holds the table's lock, queries that would skip it wait for the
lock (operations-57; an independent check under faults found it as history-34). For up to 2 s after a source's return, its last proof still applies (operations-58).

**Cause.** Any change voids the proof, and PostgreSQL needs the lock to prove it again. The gateway reconnects only every 2 s.

**Fix.** A check records a hash of what it depends on: the columns that its expressions name, their types and constraints, and the
table's partitions and policies. A new definition with the same hash inherits the check, without a lock. DDL on those still needs one.

A gateway without a responsive session no longer answers from its last failure. It pings the server on a new connection, and if
that answers, waits for a session or for a failed attempt that began after the query. A source that stays unreachable must keep its proof (bug-K6.md).

**Test.** `IncompleteCatalogTest.lockedPartitionIsSkippedAfterUnrelatedDdl` and `returnedPartitionIsNotSkippedByADroppedConstraint`.
`lockedPartitionIsSkippedAfterDdlOnItsConstraints` shows what remains.

**Cost.** While a source is silent, each query that skips it waits for one or two pings, of 200 ms plus the round trip.
