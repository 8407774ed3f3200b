# clients-47: a source's new type made a saved view of that name unavailable

**Found by** an independent test of the clients.

**How it showed.** After a source created the enum `order_status`, the view `order_status` and its dependents failed with 42710.

**Cause.** Imported types avoided the names of tables and configured views, but the catalog did not know the saved views.

**Fix.** It does now, and the type becomes `"NAME#2"`. If the view is dropped, the type gets its own name, and a view that names it must be replaced.

**Test.** `ImportedTypesTest.savedViewKeepsItsNameWhenASourceCreatesATypeOfThatName`, which failed without the fix.

**Cost.** Each node compares the names once a second. Not measured.
