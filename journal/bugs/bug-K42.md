# K42: temporary tables could not be described

The implementation of temporary tables, and a lead from an independent test of the SQL clients, found it.
psql's `\d` failed on them.

**Cause.** Each catalog query creates the tables again, with new OIDs, and psql passes an OID from one query
to the next.

**Fix.** `TransientOids` remembers the names of recent OIDs, and a catalog query that has one as a constant or
parameter looks up the current OID. That also serves uncommitted views.

bug-clients-11.md fixes the collision with a WITH query. Single-row inserts into a table
with a unique key take quadratic time. pandas' `if_exists="replace"` fails in SQLAlchemy, whose reflection
omits temporary tables. It fails in the same way on PostgreSQL itself.

**Test.** `CommandLineClientsTest#describesTemporaryTableAndUncommittedView` and `#handlesAnExistingTableOfADataFrameLikePostgres`.

**Cost.** Not measured.
