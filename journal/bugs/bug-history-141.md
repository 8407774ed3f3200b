# history-141: a SQL query that returns a view's whole rows switched to its later definition

**Found by** an independent check of clients' records.

**Symptom.** Another session appended a column to `rate`, or dropped it, while `SELECT r FROM rate r, ...` ran. The simple protocol returned the new rows under a second ID, or 42P01.

**Cause.** The restart restored the view, so the result column became `record`. [history-100](bug-history-100.md) accepted that only beside a restored table. Otherwise it counted as a source's schema change, after which the statement runs again with the current views.

**Fix.** The query also continues if a column became `record` because of a restored view. A cursor is opened again with the views of its submission, as before.

**Open.** A write of a temporary table and a binary result parse whole rows with the installed type. They fail with 40001, and no longer run again with the new definition.

**Test.** `ViewRowTypeTest.returnsWholeRowsOfTheSubmission`, `returnsWholeRowsOfAViewWithTheNameOfABuiltInType`, `cursorReturnsWholeRowsOfTheSubmission` and `writeAndBinaryCopyNeverReadTheLaterDefinition`. `writeStoresWholeRowsOfTheSubmission` is expected to fail.

**Cost.** The column is described with the OID that its type had at the submission.
