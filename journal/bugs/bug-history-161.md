# history-161, history-162: a view's row type in a column definition list or `RETURNING` was not kept

**Found by** an independent test of the fix in bug-history-142.md.

**Symptom.** A running query with `jsonb_to_record(...) x (r rate)` or `JSON_QUERY(... RETURNING rate)` returned a column that `rate` gained later. After a replacement of `rate`, its takeover failed with 3F000, a regression from that fix.

**Cause.** `RowType` found a type's name in a stage only after a cast, so the stage neither checked nor created it. The type of `RETURNING` is in the field `typid`, so its view was not pinned.

**Fix.** Both forms are recognized.

**Still open.** A constant of the type fails with 0A000 at such a takeover, even if the columns are the same, and after a reload hides the view's input. That is the cost of the fix in bug-history-142.md, which stays because it replaced wrong answers. `ViewRowTypeTest.keepsTheRowTypeOfAConstant` is expected to fail. A type named in a string, as for `pg_input_is_valid`, is not pinned; `keepsAViewThatIsNamedOnlyInAString` is expected to fail.

**Test.** `ViewRowTypeTest.keepsAViewThatIsUsedOnlyInAColumnDefinitionList` and `keepsAViewThatIsUsedOnlyInAReturningClause` failed without the fix. The original cases hold, apart from the constants.
