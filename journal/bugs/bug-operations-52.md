# operations-52: a cast from text made the cast to text fail

**Found by** an independent test of the catalog's fixes.

**Symptom.** `status::text` failed with 0A000 where the source defined only the opposite cast.

**Cause.** The fix of sources-22 ignored a cast's direction.

**Fix.** The direction is imported and compared.

**Test.** `SchemaImportTest.userDefinedCastFromTextLeavesTheCastToTextAlone`.

**Cost.** Not measured; none is expected.
