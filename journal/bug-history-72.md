# history-72: a table that a takeover restores has no row type (open)

**Found by** an independent test of the fix in bug-takeover-mapping.md.

**How it showed.** After an edit of its entry and a takeover, `NULL::name` failed with 0A000, and the table's whole row had the type `record`.

**Cause.** The table exists only in the transaction of the analysis, so stages cannot name its type.

**Not fixed.** No fix was attempted.

**Test.** None.
