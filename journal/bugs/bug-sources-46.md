# sources-46: adding unreachable sources made text sorts on the others fail

**Found by** an independent test of the fix of operations-46, which had caused it.

**How it showed.** After two sources were added to a running cluster before they were reachable, `ORDER BY name` on the old one failed with 57P03.

**Cause.** Any missing source that could change the majority made the default locale provisional, even one that was already in use.

**Fix.** A node stores the last locale that no missing source could change. While it is still the chosen one, added sources count only from their
first import. A node with an empty data directory lacks that record, and refuses such queries as at a first start.

**Test.** `FirstImportTest.addedSourcesDoNotReopenTheLocaleUntilTheyAreReached`, which failed without the fix.

**Cost.** One small new file in `catalog-bindings/`.
