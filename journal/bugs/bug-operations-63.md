# operations-63, access-35: two gaps in the fix of history-39

**Found by** an independent test of the operator's tools.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| operations-63 | A configured view's name moved to `tables`. After a takeover, its query returned the table's rows. | The query's own view could not be created over a table. | The analysis renames the table in its transaction. |
| access-35 | A granted view's text was edited. After a takeover, its query failed with 42501. | The grant covered the current text only. | It covers the text that the query was submitted with, as it does without a takeover. |

A granted view that is deleted from the configuration still gives 42501 after a takeover: the grant then covers nothing.

**Test.** `RedefinedRelationTest.takeoverReadsTheDefinitionOfTheSubmission`, whose two new cases failed without the fixes.

**Cost.** Such an analysis briefly locks the node's empty table. Not measured.
