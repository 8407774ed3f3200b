# sources-48: dropping a saved view gave one source's enum the name of another's

**Found by** an independent test of the attempted fix of clients-47, which had caused it.

**How it showed.** After `DROP VIEW priority`, another session's temporary table sorted its enum in the order of another source's.

**Cause.** Imported types were renumbered when the saved views changed, and temporary tables and views refer to types by name.

**Fix.** The attempt was undone: saved views no longer affect the names of types. Names also shift when the first source stops using its type, which gave the same wrong order. [clients-70](bug-clients-70.md) has the check for that.

**Test.** `ImportedTypesTest.droppingAViewRenamesNoType`, which failed without the fix, `temporaryTableIsNotSortedByAnotherEnumThatTakesItsTypeName`, `savedViewIsNotSortedByAnotherEnumThatTakesItsTypeName` and `savedViewIsNotRoundedByAnotherDomainThatTakesItsTypeName`.

**Cost.** clients-47 is open again.
