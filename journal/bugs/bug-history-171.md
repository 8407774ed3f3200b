# history-171: a saved view's `(f).count` becomes an aggregate

**Found by** an independent test of the fix in bug-history-160.md. It predates that fix.

**Symptom.** After the attribute `count` is dropped or renamed, the view returns `count(f)` instead of failing.

**Cause**, inferred. The text is analyzed again, and PostgreSQL reads an unknown field as a function call.

**Fix.** A view records the attributes that it selects, and fails with 55000 once one is missing (../clients-dependencies.md). The stricter check that bug-history-160.md undid stopped three of five cases.

**Test.** `TemporaryTableTypesTest.viewDoesNotCallAFunctionInPlaceOfADroppedAttribute` failed without the fix.
