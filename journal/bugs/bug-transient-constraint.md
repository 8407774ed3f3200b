# A constraint that came and went hid rows

**Found by** a reading of [the check after a snapshot](bug-ddl-after-the-snapshot.md).

**How it showed.** A table gains a `CHECK`, `NOT NULL` or unique key after a query's snapshot, so the statement's plan excludes a partition or removes a join. The `DROP` waits for the statement's lock, and commits before the final check, which then sees no difference.
The check follows the `COMMIT` in one pipeline, so this needs a backend that is not scheduled for the whole DDL transaction. `DROP INDEX CONCURRENTLY` needs no such luck: it invalidates its index while the statement runs. The tests run the commands one at a time.

**Cause.** The catalogs were compared at two instants, neither of them under the statement's locks.

**Fix.** `TransientConstraintCheck` lists, before the commit, the catalog rows that are newer than the snapshot. Normally there are none. Otherwise a command on the control connection verifies that they are still current after the final check, which has then seen them too.

| Constraint | Its trace under the locks |
|---|---|
| `CHECK`, `NOT NULL` | The snapshot's row of the table or column has an `xmax`, and `currtid2` gives a later address. |
| Unique key | The planner has locked an index that the snapshot lacks. For a plain table, `pg_locks` is read only if `pg_indexes_size`, which sees the latest indexes, exceeds the size of the snapshot's. |

| Rejected | Why |
|---|---|
| Hashing the latest address of each locked `pg_class` row, before and after the commit (the first fix) | It found only a partition's `CHECK`. |
| Failing on any newer row | A `GRANT` or `SET DEFAULT` would fail every running export. |
| Reading `pg_locks` after every lookup | It takes all of the lock manager's partitions, which the source's own traffic needs. |
| Holding the locks until a second connection has checked | A round trip for every lookup. |
| Releasing a large result's first rows only while the backend still holds its locks | On a slow link, they would wait for the whole send buffer. |

**Limit.** If a statement with several batches has ended at the server, and the `DROP` commits before the early check, its first rows leave before the error. A `LIMIT` on a node can then finish with them.

**Cost.** One more command for each statement. With three indexes, its median was 97 to 155 µs in three runs of `pgbench` on a busy machine, beside 26 to 29 µs for a lookup by key. Reading `pg_locks` took 47 to 85 µs there with no other session, so the test of sizes pays only at a server with many locks. The effect on whole queries was not measured.

**Test.** `TableCheckTest`. `earlyCheckDetectsATransientConstraint` is expected to fail.
