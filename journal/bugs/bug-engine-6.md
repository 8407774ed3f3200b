# engine-6: a join of wide tables failed with "row is too big"

**Found by** an independent test of execution on the nodes.

**How it showed.** A stage in the private PostgreSQL over 400 short text columns failed with 54000.

**Cause.** A large input is copied into a table, whose rows must fit into a page. Short values cannot move out of line.

**Fix.** If a row could exceed a page, `InputTableLayout` stores all but the first 64 columns in arrays of text, and the stage's statement casts them back.

**Test.** `StageExecutionTest.rowsWiderThanAPageSurviveTables`.

**Cost.** Such columns have no statistics. It concerns inputs of over 246 columns of variable size, or 123 of `name` or user-defined types; not measured.
