# history-171: a saved view's `(f).count` becomes an aggregate (open)

**Found by** an independent test of the fix in bug-history-160.md. It predates that fix.

**Symptom.** After the attribute `count` is dropped or renamed, the view returns `count(f)` instead of failing.

**Cause**, inferred. The text is analyzed again, and PostgreSQL reads an unknown field as a function call.

**No fix was tried.** The stricter check that bug-history-160.md undid stopped three of five cases.

**Test.** `TemporaryTableTypesTest.viewDoesNotCallAFunctionInPlaceOfADroppedAttribute` is expected to fail.
