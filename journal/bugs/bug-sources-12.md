# sources-12: one locked table stopped a source's import

**Found by** an independent test of sources and their schemas.

**Symptom.** New tables were 42P01, and queries on altered tables hung past their timeout.

**Cause.** `pg_get_viewdef` and `pg_get_function_sqlbody` lock the tables that they name. A query waited for the import without
its cancellation.

**Fix.** A view with a locked relation is not deparsed. It keeps its earlier definition if its hash is unchanged; otherwise each
poll tries again. Function bodies are read as node trees. The query's wait is cancellable.

**Test.** `SchemaImportTest.lockedTableDoesNotStopTheImport`.

**Cost.** Not measured; none is expected.
