# sources-17: a view's copied definition kept an old enum label, or its own clock

**Found by** an independent test of sources and their schemas.

**Symptom.** After `RENAME VALUE`, a view with `CURRENT_DATE` failed or lost its rows. `('now'::text)::timestamp` in a view
differed from `LOCALTIMESTAMP`.

**Cause.** The hash covered only the types of the view's columns. Casts of text were not recognized as clock calls.

**Fix.** The hash of such a view covers the enum labels if it names a user-defined type. Casts of `now`, `today`, `tomorrow` and
`yesterday` get the query's time.

**Test.** `SchemaImportTest.clockViewFollowsRenamedEnumLabel` and `textConstantsInViewsUseTheQuerysClock`.

**Cost.** Not measured; none is expected.
