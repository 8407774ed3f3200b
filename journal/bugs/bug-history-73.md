# history-73: a query of whole rows switches to an edited `tables` entry

**Found by** an independent test of the fix of history-60, in one run.

**How it showed.** An entry was edited while queries of its whole rows ran. They returned the new entry's rows.

**Cause.** From the code: a changed row type restarts the query, and a restart on its first coordinator reads the current entry.

**Fix.** A restart restores the entries of the query's first catalog, as a takeover does.

**Sibling.** A query that skipped an unreachable partition hashed only the remaining source tables. They then counted as migrated, so it read the current entry. The hash now comes from the node's catalog.

**Limits.** If DDL has changed the edited entry's source tables too, the query reads the current entry; see bug-history-70.md.
If one of its sources was removed or has another `url`, the query runs as if submitted now: with the current entries and configured views.

**Failed attempt.** The takeover's 40001 for that case failed `MixedConfigurationTest.queryWaitsUntilItsCoordinatorAndGatewayAgreeOnASourcesUrl`: a reload must not fail such queries.

**Test.** `EditedEntryTest.restartReadsTheTableMappingOfTheSubmission`, and `CatalogServiceTest.restoresAnEditedEntryForAQueryThatSkipsAPartition`.

**Cost.** A restart after an edit waits for a refresh of the entry's sources, and has the limits of bug-history-72.md.
