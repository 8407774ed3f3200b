# history-70: a takeover applied an old `tables` entry to a migrated table

**Found by** an independent test of the fix in bug-takeover-mapping.md.

**How it showed.** While an HTTP query ran, the operator changed a column's unit at a source, and hid that with a `columns` entry. After a takeover, the query returned 303 instead of 600.

**Cause.** The new coordinator merged the entry of the submission with the current schemas.

**Fix.** The log also holds a hash of the source tables' definitions. If it differs, the query reads the current entry, as it does when DDL restarts it.

**Test.** `ViewRecoveryTest.takeoverAfterAMigrationReadsTheEntryOfTheNewColumns`, which failed without the fix.

**Cost.** After unrelated DDL on its source tables, a query also sees an edit of the entry.

**Second fix.** That cost was a wrong answer: the query read an entry that it was not submitted with. Nothing shows whether DDL changed a column's meaning, so such a query now fails with 40001, after a takeover or a restart. The tests are `takeoverFailsAfterAMigrationAndAnEditOfTheEntry` and `restartAfterDdlNeverReadsAnEditedEntry`.

**Sibling.** The new error appeared once, under load, in a takeover without DDL. Concurrent restorations shared one refresh of the source, which had checked only the first caller's entry. The others' entries then counted as migrated, and had silently been replaced by the current ones. Such a refresh is no longer shared, and may take 10 s instead of 2. `CatalogServiceTest.restoresDifferentEditedEntriesOfOneSourceConcurrently` failed without that.
