# durability-11, history-4: a takeover read a later definition of a view

Independent tests of durability and of client histories found it. A query whose view was replaced after its
submission returned the new rows once its coordinator crashed.

**Cause.** The log held only the text, which the takeover analyzed against the current views.

**Fix.** A query carries the definitions of the saved views that it reads (`QueryContext`), in the log too. A
takeover, or an analysis after a source's schema change, applies those that differ through `SchemaOverlay`.

**Test.** `RedefinedRelationTest#takeoverReadsTheDefinitionOfTheSubmission`.

**Cost.** The log holds those definitions until an HTTP query ends.
