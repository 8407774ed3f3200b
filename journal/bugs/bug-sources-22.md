# sources-22: a node evaluated a source's own cast as the automatic one

**Found by** an independent test of sources and their schemas.

**Symptom.** `priority::text` was `Low` at the source and `lo` on a node.

**Cause.** User-defined casts between imported types and strings were not imported.

**Fix.** They are recorded. Running the source's function on a node, or at import, would execute code that no query has asked for. So the
cast of a stored column becomes another column of its scan (`SourceCasts`, `ComputedColumns`). Any other such cast still fails with 0A000 if
the plan uses the type on a node: one of a computed value, one to the type, a guarded one, or one above a barrier, LIMIT, set operation or the nullable side
of a join.

**Test.** `SourceSemanticsTest.userDefinedCastOfAColumnRunsInItsScan`, `SchemaImportTest.userDefinedCastRunsOnlyAtItsSource`.
`SourceSemanticsTest.userDefinedCastRunsAboveAnOuterJoin` is expected to fail.

**Cost.** The cast may run for rows that a node removes later. Not measured.
