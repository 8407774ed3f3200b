# A saved view read another table or column of the same name

**Found by** a review of the documented limits.

**How it showed.** After `RENAME amount TO net` and a new `amount`, or a drop and re-add, or a swap of two tables, a saved view returned the new object's values. A PostgreSQL view would follow the old one, or prevent the drop.

**Cause.** A view is saved as text, and each catalog binds its names again.

**Fix.** Each import records the columns that have lost their name, by number. With the former names of tables, these give the catalog's `NameReuse`s. A view saves those that existed for what it reads, and is unavailable (`55000`) while there is another.
Undoing a rename revives it. A `columns` entry that follows the rename is unaffected, because the stored name counts.

Saving each partition's OID and column numbers in the view was rejected. It needs no history, but grows with the partitions, is copied to the log with each query, and is void after a restore.

**Not detected.** A table that is dropped and created again, or swapped with its predecessor dropped: that equals a restore from a dump, after which PostgreSQL's views bind by name too, and nightly rebuilds depend on it. MySQL has no numbers, and [its own rule](bug-mysql-renames.md).

**Cost.** A migration that replaces a column by a new one of the same name requires `CREATE OR REPLACE VIEW`. So does the restore of a source whose renamed table still exists.

**Test.** `ReusedNameTest`, and `PolicyGuardTest.savedViewNeverReadsAnotherColumnOfTheSameName`.
