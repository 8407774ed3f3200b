# clients-47: a source's new type makes a saved view of that name unavailable (open)

**Found by** an independent test of the clients.

**How it showed.** After a source created the enum `order_status`, the view `order_status` and its dependents failed with 42710.

**Cause.** Imported types avoid the names of tables and configured views, but the catalog does not know the saved views.

**Failed attempt.** Reserving the saved views' names too made `DROP VIEW` rename types, which gave wrong answers (bug-sources-48.md). It was undone.

**Test.** `ImportedTypesTest.savedViewKeepsItsNameWhenASourceCreatesATypeOfThatName`, an expected failure.
