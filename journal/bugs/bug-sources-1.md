# sources-1: reading a standby destroyed its committed rows

**Found by** an independent test of the source connectors.

**How it showed.** A transaction with over 64 subtransactions was open at the primary while a query read the replica with several statements. After its commit, its rows were missing at the replica for every client, and stayed so after promotion.

**Cause.** In recovery, PostgreSQL keeps all running transactions in the snapshot's subtransaction array, and `pg_export_snapshot()` omits that array once it has overflowed. The importer takes those transactions for finished, finds no commit, and sets `HEAP_XMIN_INVALID` or `HEAP_XMAX_INVALID` on their tuples. A standby that was a source's `url` was damaged too.

**Fix.** A session asks the server whether it is in recovery (`LoginState`), and then never exports. A lease with several statements gets a `HeldTransaction`: one connection and one transaction, with a savepoint that each statement rolls back to, which releases its locks. A cancelled statement is stopped by `pg_cancel_backend` instead of by closing the socket, so its snapshot survives. Foreign tables use the same class.

Rejected:
- Detecting the overflow. An unprivileged role cannot read the export file, and `pg_current_snapshot()` does not show it.
- Importing only if xmin equals xmax. That is almost never true under load, and leaves sources-9.
- Failing when no connection is free. A standby that is the source's `url` has no other copy.
- Only waiting for a connection. Two queries that hold one server each and wait for the other deadlock. `HeldTransactionPool` therefore lets a query that has waited 1 s use a reserve, or share a transaction that is newer than the query.

**Test.** `StandbyTest.readingDuringManySubtransactionsKeepsTheirRows` (without the fix, the standby had 10,000 of 10,100 rows). The class's other cases cover the held transaction.

**Cost.** On a standby, one query's statements and chunks run one at a time, each with one more round trip for its check, and are not merged with other queries' or split over connections. At most seven eighths of the workers are held. With `max_connections: 2`, a standby serves only single statements. Damaged replicas must be rebuilt.
