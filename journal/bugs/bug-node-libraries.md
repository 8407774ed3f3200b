# Node libraries: one query compared text under two versions of ICU

**Found by** a review of the causes of operations-1, as a sibling.

**Symptom.** With ICU 72 on one node and 78 on the other, a count of letters below `'a'` was 6,407 at a coordinator whose own
answer is 5,532.

**Cause.** The coordinator's libraries decided what a source may evaluate, but any node evaluated the rest with its own. The same
held for PostgreSQL's major version and the time zone database.

**Fix.** A node's stage carries the coordinator's versions of PostgreSQL, ICU and the C library. A node that differs refuses it.
The coordinator then starts again, and keeps that node's stages for itself until the node restarts. Time zone files change
without a restart, so nodes compare their hashes every ten minutes, and only for queries that may use a zone's rules.

**Test.** `MixedConfigurationTest.nodeWithOtherLibrariesEvaluatesNothingForTheCoordinator`, and `TimeZoneComparisonTest`.

**Cost.** While nodes differ, more rows travel to the coordinator, whether or not the query compares text. The first query that
meets the difference restarts, or fails with 40001 if a row has already left. Not measured.
