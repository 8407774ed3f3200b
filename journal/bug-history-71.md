# history-71: after a takeover, a new logical table hides the table that a query named (open)

**Found by** an independent test of the fix in bug-takeover-mapping.md.

**How it showed.** With `search_path = public, us`, `TABLE added` meant `us.added`. The operator configured a table `added`, and after a takeover the query read that.

**Cause.** The query's context lists the names that were absent from `public`, but `SchemaOverlay` hides only views by them.

**Not fixed.** No fix was attempted.

**Test.** `UnavailableRelationTest.tableThatWasAbsentAtTheSubmissionHidesNoRelation`, expected to fail.
