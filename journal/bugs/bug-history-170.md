# history-170: a saved view's ordinality reads a new column

**Found by** an independent test of the fix in bug-history-160.md. It predates that fix.

**Symptom.** A view expands a row type with `WITH ORDINALITY`, `ROWS FROM` or `unnest(a, b)`. After `ADD COLUMN` or `ADD ATTRIBUTE`, the columns that follow the row have the new column's value, or their names are ambiguous.

**Cause**, inferred. The deparsed alias list is applied by position to the wider row.

**Fix.** Such a view records all attributes of that type, and fails with 55000 once they differ (../clients-dependencies.md).

**Test.** `TemporaryTableTypesTest.viewKeepsItsOrdinalityAfterAnAttributeIsAdded` failed without the fix.
