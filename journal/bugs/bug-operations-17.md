# operations-17: a name lost its table, or kept a missing one

**Found by** an independent test of the operator's tools.

**Symptom.** After the loss of `catalog/`, `orders` silently stood for another schema's table. After a source was repointed, it
stood for a table that the new server lacks, although `check` passed.

**Cause.** Bindings were stored only in the cache, and did not know their database.

**Fix.** They are also stored in `catalog-bindings/` on every node, with the database in which each table was last seen. In
another database, a missing table is replaced by the only one of its name.

**Test.** `CatalogServiceTest.tableStaysBoundWhenEveryNodeLosesItsCachedSchemas` and
`TableBindingsTest.missingTableIsReplacedOnlyInAnotherDatabase`.

**Cost.** The cache's format is version 3. Versions 1 and 2 are read.
