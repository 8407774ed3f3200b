# history-71: after a takeover, a new logical table hides the table that a query named

**Found by** an independent test of the fix in bug-takeover-mapping.md.

**How it showed.** With `search_path = public, us`, `TABLE added` meant `us.added`. The operator configured a table `added`, and after a takeover the query read that.

**Cause.** The query's context lists the names that were absent from `public`, but `SchemaOverlay` hides only views by them.

**Fix.** The analysis of a takeover or restart also hides the tables of those names, available or not. The list now comes from the query's catalog, not from the configuration, and includes
the names of row types and of the inputs of views with unqualified text. A first analysis hides no table, because a transaction may drop a saved view that a table hides.

**Test.** `UnavailableRelationTest.tableThatWasAbsentAtTheSubmissionHidesNoRelation`, which was expected to fail, and `RedefinedRelationTest.takeoverRestoresEditedAndRemovedTables`.

**Cost.** One more pass over each query's expressions. Not measured.
