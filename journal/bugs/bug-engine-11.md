# engine-11: `xml::text` lost the XML declaration

**Found by** an independent test of execution on the nodes.

**How it showed.** `WHERE document::text LIKE '%UTF-8%'` matched no row.

**Cause.** Values travelled as their output text, and `xml_out` omits a declaration that the cast keeps.

**Fix.** Stages return `xml` and `xml[]` cast to text, and the result calls the output function. `ExactText` does the same inside composite values, domains and their arrays, and for constants, parameters and the rows of temporary tables. A view whose deparsed constants differ is saved as its own text.

**Test.** `cases/node-values.sql` and `cases/exact-text.sql` of `CasesTest`, `IncompleteCatalogTest.keepsTheDeclarationOfAnXmlField` and `SessionEquivalenceTest#matchesPostgres`.

**Cost.** A result with an `xml` column passes through the private PostgreSQL; not measured.
