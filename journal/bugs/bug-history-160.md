# history-160: saved views failed after an unused attribute was dropped

**Found by** an independent test of the fix in bug-exactness-170.md, from which it was a regression.

**Symptom.** After `DROP ATTRIBUTE` of a type's first attribute, 14 of 29 views failed with 55000, some without a constant of that type.

**Cause.** The saved names were compared by position also if the type had fewer attributes. PostgreSQL then rejects a literal or alias list itself, and a field selection keeps its meaning, except as in bug-history-171.md.

**Fix.** They are compared only if the type has at least as many.

**Test.** `TemporaryTableTypesTest.viewSelectsAFieldAfterAnEarlierAttributeIsDropped` failed without the fix. All 29 original views match PostgreSQL after the drop. As before, 14 fail after a rename.
