# exactness-170: a saved view read another attribute after the attribute count changed

**Found by** an independent test of the fix in bug-clients-141.md, from which it was a regression.

**Symptom.** A view of `jsonb_populate_record(NULL::fee, ...)` or `(coalesce(f, NULL)).net` returned another attribute's value after one moved and another was added.

**Cause.** Such a view recorded the names of the attributes, but no longer their numbers, and names were compared only if their count was the same.

**Fix.** A view records both for the same types. The names are compared at every position that both lists have.

**Test.** `TemporaryTableTypesTest.viewDoesNotReadAnotherAttributeAfterTheAttributeCountChanges`, whose three changes each gave a wrong value without the fix.

**Cost.** Such a view also fails with 55000 after any attribute but the last is dropped, until it is replaced.
