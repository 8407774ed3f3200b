# An import that overlapped a table's replacement had neither table

**Found by** one failure of `SchemaImportTest.newTableInPublicDoesNotTakeTheNameOfOneThatIsBeingRebuilt` in CI.

**How it showed.** One transaction dropped `finance.rates` and created `public.rates`. `a.rates` then returned the new table's rows instead of failing.

**Cause.** The import reads the catalog under a snapshot, but `has_table_privilege` reads the latest catalog, and is NULL for a table that has been dropped since. An import with a snapshot from before the commit therefore had neither table.
A name that an import lacks may pass to a new table in `public`. That run kept no log of its imports, so this cause is inferred; the test below reproduces such an import.

**Fix.** The import's last statement asks whether a table of its snapshot is gone, and the import is then repeated. After three such imports in a row, the last one is used, so that a source which drops tables all the time is still imported.

**Test.** `SchemaChangesTest.importThatOverlapsAReplacementHasOneOfTheTables`.
