# console-6: a running query left the list

**Found by** an independent test of the console in Chromium.

**How it showed.** It vanished after 200 newer ones.

**Cause.** The list had only the newest queries.

**Fix.** `?unfinished=true` adds older running ones. `crosswind.queries` has them too.

**Test.** `ClusterStateTest.listsOlderUnfinishedQueriesAfterTheNewest`.

**Cost.** None.
