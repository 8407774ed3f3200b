# history-172: a restart or takeover failed with 42704 for nested row types of views

**Found by** an independent test of the fix in bug-history-161.md. It was a regression from that fix and bug-history-142.md.

**Symptom.** A query with `x (n nested)` or `RETURNING nested` failed after the view in a column of `nested` was replaced.

**Cause.** The stage created the outer type before the types of its columns.

**Fix.** `RowType.listUsedTypes` lists each type after those of its columns.

**Test.** `ViewRowTypeTest.keepsNestedRowTypesInAColumnDefinitionList` failed without the fix.
