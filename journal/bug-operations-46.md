# operations-46: the default collation depended on the sources that had been reached

**Found by** an independent test of the operator's tools.

**Symptom.** At a first start with most sources down, text compared under the remaining source's locale.

**Cause.** Without `postgres.locale`, the locale is the most common among the imported sources.

**Fix.** Partial. `init` writes `postgres.locale` if the sources differ. A file without it keeps the bug: the locale of a source
that was never reached cannot be known, and waiting for it would let its outage fail other sources' queries.

**Test.** `InitAndCheckTest.initRecognizesEveryKindOfCopyAndDeclaresNoValuesOfMappedColumns`, and the expected failure in
`OpenCatalogBugsTest`.

**Cost.** Not measured; none is expected.
