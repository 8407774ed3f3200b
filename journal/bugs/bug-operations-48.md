# operations-48: a new table in `public` took the name of one that was being rebuilt

**Found by** an independent test of the catalog's fixes.

**Symptom.** A view read a staging table's rows, also after the real table was back.

**Cause.** The fix of sources-23 took any new table of that name for the moved one.

**Fix.** A name follows a table into `public` only if its OID is the same.

**Test.** `SchemaImportTest.newTableInPublicDoesNotTakeTheNameOfOneThatIsBeingRebuilt`.

**Cost.** Not measured; none is expected.
