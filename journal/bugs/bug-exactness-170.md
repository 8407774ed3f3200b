# exactness-170: a saved view read another attribute after the attribute count changed

**Found by** an independent test of the fix in bug-clients-141.md, from which it was a regression.

**Symptom.** A view of `jsonb_populate_record(NULL::fee, ...)` or `(coalesce(f, NULL)).net` returned another attribute's value after one moved and another was added.

**Cause.** Such a view recorded the names of the attributes, but no longer their numbers, and names were compared only if their count was the same.

**Fix.** A view records both for the same types. The saved names must also be the first ones of a type that has grown.

**Test.** `TemporaryTableTypesTest.viewDoesNotReadAnotherAttributeAfterTheAttributeCountChanges`, whose three changes each gave a wrong value without the fix.

**Cost.** Such a view also fails with 55000 if one attribute is dropped and two are added, until it is replaced. See also bug-history-160.md.
