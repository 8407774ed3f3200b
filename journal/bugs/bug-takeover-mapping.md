# A takeover read a later mapping of a logical table

**Found by** an independent check of clients' records under faults, with history-39.

**Symptom.** The operator edited a `tables` entry while an HTTP query read it. After its coordinator's crash, the query returned the new entry's rows.

**Cause.** The log held the query's views, but not its tables, and a node has one catalog.

**Fix.** The log holds each entry that the query reads, with a hash of its sources' addresses and roles. If an entry has been edited or removed, the new coordinator has the sources check its expressions and values again, merges a catalog for that query, and creates the table in the transaction of the analysis. If the hash differs too, the query fails with 40001.

Failing every such query would have been shorter, but would fail queries that can finish.

**Limits.** The old entry is read in new snapshots, so rows that have left its tables since are missing, as for a query that waited in a queue. From the code, a query that restarts on its first coordinator, after DDL or a new `url`, uses the current entry, and so does one that an earlier build saved.

**Test.** `RedefinedRelationTest.takeoverReadsTheTableMappingOfTheSubmission`, which was expected to fail, and `takeoverRestoresEditedAndRemovedTables`.

**Cost.** An unfinished HTTP query's log entry grows with its tables' partitions. Not measured.
