# durability-21: view changes ran the voters out of heap

**Found by** an independent test of durability.

**How it showed.** The leader exited after 230 changes, and all voters at each restart.

**Cause.** Each reply held all views, or a whole query. Ratis retains replies for a minute on every voter.

**Fix.** Replies hold only IDs and versions.

**Test.** `ClusterStateTest.repliesWithoutViewsOrQueries`.

**Cost.** One more call to the leader after a view change or a repeated key.
