# DDL that the check after a snapshot did not list changed answers

**Found by** an independent test of the connectors.

**How it showed.** Each of these committed after a query's snapshot and before its statement. Renaming a partition dropped it from a chunked export (128,571 of 171,428 rows). A partition's new `CHECK` excluded it (600 of 800). A new unique key removed a view's join (100 of 200). `SET EXPRESSION` applied a virtual column's new expression to old rows.

**Cause.** PostgreSQL plans with the latest catalog, whatever the snapshot. The check compared files and a short list of attributes, and that list differed between the two places that used it.

**Fix.** `TableState.RELATION_SQL` is the one description of a relation that a statement reads, for members and for locked relations alike. It has the whole `pg_class` row without the columns that are known to be harmless, and the columns, virtual expressions, validated constraints, unique indexes, policies and rules. The row's `xmin` would have been simpler, but a nightly `GRANT ... ON ALL TABLES` would then fail running exports. A constraint that is added after the snapshot and dropped again between a statement's end and its check, which follows in the same round trip, has [its own entry](bug-transient-constraint.md).

**Cost.** About 0.12 ms for each partition that a statement reads. Medians through SQL on a busy machine, two alternating runs, before and after: a key lookup 7.1 to 7.3 and 7.0 to 8.8 ms; one of 500 partitions 9.8 ms in both; a count over all 500 partitions 54 to 67 and 123 to 129 ms; their export of 200,000 rows 76 to 103 and 134 to 169 ms.

**Test.** `SourceChangeTest.releasesNoRowOfAChangedTable` and `snapshotSurvivesHarmlessDdl`, and `SourceVersionsTest.snapshotDoesNotReadANewVirtualExpression`.
