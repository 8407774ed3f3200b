# sources-48: dropping a saved view gave one source's enum the name of another's

**Found by** an independent test of the attempted fix of clients-47, which had caused it.

**How it showed.** After `DROP VIEW priority`, another session's temporary table sorted its enum in the order of another source's.

**Cause.** Imported types were renumbered when the saved views changed, and temporary tables and views refer to types by name.

**Fix.** The attempt was undone: saved views no longer affect the names of types. Names also shift when the first source stops using its type, which gave the same wrong order. A temporary table now
records the order of its enums, and fails with 55000 if their names stand for another. A saved view that names such a type is not checked.

**Test.** `ImportedTypesTest.droppingAViewRenamesNoType`, which failed without the fix, and `temporaryTableIsNotSortedByAnotherEnumThatTakesItsTypeName`.

**Cost.** clients-47 is open again.
