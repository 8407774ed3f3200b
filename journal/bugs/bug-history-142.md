# history-142: a view that a query used only as a type was not pinned

**Found by** an independent check of clients' records.

**Symptom.** A query with `jsonb_populate_record(NULL::rate, ...)` or `ROW(...)::rate` returned other columns, or failed, if `rate` was changed while it ran.

**Cause.** The pinned views were collected only from the relations that the query reads.

**Fix.** The analysis lists every view whose rows or row type the query uses, at any depth, and those are pinned. The list is separate from the relations, so the grants that a query needs stay the same. A catalog query pins only the views that it reads, because it may list the pinned ones. The restored type needs the fix of [history-143](bug-history-143.md).

**Sibling.** Restoring or replacing a view in a transaction dropped the views that use only its row type, and did not create them again.

**Open.** A constant of a restored row type, such as `'(a,5)'::rate`, fails with 0A000, because constants are printed on a connection that lacks the type. From the code, a `regtype` or `regclass` constant alone does not pin its view.

**Test.** `ViewRowTypeTest.keepsAViewThatIsUsedOnlyAsAType`, `takeoverKeepsTheRowTypesOfTheSubmission`, `pinnedRowTypeNeedsNoGrantAndGivesNone` and `transactionReadsAViewThatUsesTheRowTypeOfItsUncommittedView`. `keepsTheRowTypeOfAConstant` is expected to fail.

**Cost.** The log stores the definitions of these views with the query. From the code, the error for a constant now also occurs at a takeover or restart after a replacement that kept the columns.

**Checked.** A `regtype` or `regclass` constant alone still does not pin its view. After a replacement it gave the same text, and after a drop it failed with 42704 or 42P01. No wrong answer was seen.
