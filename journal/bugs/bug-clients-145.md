# clients-145: a saved view loses a `ROW` in a comparison with a subquery (open)

**Found by** an independent test of the SQL clients. 0.2.0 fails too.

**Symptom.** A view with `ROW(ROW(ROW(1))) = ANY (SELECT ROW(ROW(1)))` is saved, and reading it fails with 42804.

**Cause.** PostgreSQL's own `pg_get_viewdef` returns `ROW(ROW(1)) IN (SELECT ROW(ROW(1)))`. That text resolves to the same operators, so `ViewEditor.defineView` takes it as exact.

**No fix was tried.** `QueryTree.listResolvedNames` could count row constructors too, but it decides how every view is saved.

**Test.** `SessionEquivalenceTest.viewComparesANestedRowWithASubquery` is expected to fail.
