# sources-22: a node evaluated a source's own cast as the automatic one

**Found by** an independent test of sources and their schemas.

**Symptom.** `priority::text` was `Low` at the source and `lo` on a node.

**Cause.** User-defined casts between imported types and strings were not imported.

**Fix.** They are recorded. A query that has such a cast fails with 0A000 if its plan uses the type on a node. Running the
source's function on a node, or at import, would execute code that no query has asked for. So the answer is no longer wrong, but
that query still fails where PostgreSQL answers.

**Test.** `SchemaImportTest.userDefinedCastRunsOnlyAtItsSource`.

**Cost.** Not measured; none is expected.
