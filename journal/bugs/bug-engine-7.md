# engine-7: `pg_lsn` and `reg*` columns failed with XX000

**Found by** an independent test of execution on the nodes.

**How it showed.** Sorting, counting or joining rows with such a column across sources failed.

**Cause.** The planner took both for types that cannot leave a server, and so left the table's scan in a node's statement.

**Fix.** `pg_lsn` and `pg_snapshot` have portable text. A table's own column always leaves its source. In the private PostgreSQL, a `reg*` or `aclitem` input has the type `refcursor`, which keeps the text and has no operators. Comparing such a column on a node gives 0A000, because its OID means nothing there.

**Test.** `cases/node-values.sql` of `CasesTest`.

**Cost.** None.
