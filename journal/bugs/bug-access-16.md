# access-16: a string in EXTRACT became SQL

**Found by** an independent test of grants and auditing.

**Symptom.** On PostgreSQL 15, a source view with SQL in the field of EXTRACT read a table that its user was not granted.

**Cause.** `pg_get_viewdef` prints that field without quotes, and its text replaced the view.

**Fix.** The node tree is checked first, because the text alone looks valid. A view is not replaced if a field is more than
letters and underscores, or if it names XML namespaces or JSON variables, as a precaution against the same mistake. Saved views
have a separate check when they are saved.

**Test.** `SchemaImportTest.fieldOfExtractInClockViewStaysText`.

**Cost.** Those views keep the source's clock.
