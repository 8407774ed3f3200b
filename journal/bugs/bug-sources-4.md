# sources-4: a replica's old snapshot read a newer index

**Found by** an independent test of the source connectors.

**How it showed.** Two counts of the same rows were 10 and 6 after a DELETE and an index build at the primary.

**Cause.** An index omits the rows that no snapshot at the primary needs. Each statement is planned anew inside the old snapshot, and the checks ignored indexes.

**Fix.** On a standby, `TableState` and the hash of the locked relations include the valid indexes and their files.

**Test.** `StandbyTest.failsInsteadOfReadingANewerIndex`. Two of its four cases failed without the fix; the other two already ended with a retriable error.

**Cost.** An index build or drop makes the running queries on that table at a standby retry.
