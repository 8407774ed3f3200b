# A constraint that came and went hid rows

**Found by** a reading of [the check after a snapshot](bug-ddl-after-the-snapshot.md).

**How it showed.** A partition gains a `CHECK` after a query's snapshot, so the statement's plan excludes it. A `DROP CONSTRAINT` waits for the statement's lock, and commits before the final check, which then sees no difference.
The check follows the `COMMIT` in one pipeline, so this needs a backend that is not scheduled for the whole DDL transaction. The test runs the commands one at a time.

**Cause.** The catalogs were compared at two instants, neither of them under the statement's locks.

**Fix.** `currtid2` gives the address of a row's latest version, whatever the snapshot. A statement on a parent table reads that of each locked relation's `pg_class` row before its commit and after it, and retries if they differ. Adding or dropping a `CHECK` updates that row.
A `GRANT` matters only between these two commands, whereas comparing `xmin` would fail every running export.

**Open.** `NOT NULL` and a unique index do not update that row, and a table without children is not checked. Reading the address of every column's row would multiply the cost by their number. Holding the locks until a second connection has checked would add a round trip to every lookup.

**Cost.** One function call for each locked relation. Statements with large results on a parent table now check their locks too. Not measured.

**Test.** `TableCheckTest.detectsATransientCheckConstraint`. `detectsATransientNotNullConstraint` is expected to fail.
