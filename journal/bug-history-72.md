# history-72: a table that a takeover restores has no row type (partly open)

**Found by** an independent test of the fix in bug-takeover-mapping.md.

**How it showed.** After an edit of its entry and a takeover, `NULL::name` failed with 0A000, and the table's whole row had the type `record`.

**Cause.** The table exists only in the transaction of the analysis, so stages cannot name its type.

**Fix.** If the edit keeps the table's columns and key, the installed table stays, and with it the row type.

**Open.** After an edit of the columns, or a removal, the type is still `record`.

**Test.** `ViewRecoveryTest.takeoverRestoresEditedAndRemovedTables`. `UnavailableRelationTest.restoredTableWithOtherColumnsKeepsItsRowType` is expected to fail.
