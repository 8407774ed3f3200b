# operations-20, sources-25: comparisons were pushed to a database with another locale

**Found by** an independent test of the operator's tools, and one of sources.

**Symptom.** After a source was repointed (operations-20) or restored (sources-25) with another collation, `name < 'b'` matched
other rows.

**Cause.** Neither the statements' checks nor the poll covered the database's locale, encoding or version.

**Fix.** Each table's definition hash has them, and the poll also covers the versions of the collation libraries.

**Test.** `StaleCatalogTest.comparisonIsNotPushedToADatabaseThatWasRestoredWithAnotherLocale`.

**Cost.** One more catalog row in each check. Not measured.
