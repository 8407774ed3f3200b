# history-72: a table that a takeover restores has no row type

**Found by** an independent test of the fix in bug-takeover-mapping.md.

**How it showed.** After an edit of its entry and a takeover, `NULL::name` failed with 0A000, and the table's whole row had the type `record`.

**Cause.** The table exists only in the transaction of the analysis, so stages cannot name its type.

**Fix.** If the edit keeps the table's columns and key, the installed table stays, and with it the row type.

Otherwise the analysis names the type `pg_temp.name`, its columns travel in `StageAssumptions`, and each stage that uses it creates it in its transaction.
Renaming the node's own table for the stage would have blocked all analyses of it.

**Open.** A constant of that type, such as `'(1)'::name`, fails with 0A000, because another connection prints constants. From the code, the type is still `record` for a table with a built-in type's name, which it would hide in the stage, and for a view that the takeover recreates.

**Test.** `RedefinedRelationTest.takeoverRestoresEditedAndRemovedTables` and `UnavailableRelationTest.restoredTableWithOtherColumnsKeepsItsRowType`. `restoredRelationKeepsItsRowTypeInEveryCase` is expected to fail.

**Cost.** A node of an earlier build refuses such a stage.
