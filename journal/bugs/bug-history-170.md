# history-170: a saved view's ordinality reads a new column (open)

**Found by** an independent test of the fix in bug-history-160.md. It predates that fix.

**Symptom.** A view expands a row type with `WITH ORDINALITY`, `ROWS FROM` or `unnest(a, b)`. After `ADD COLUMN` or `ADD ATTRIBUTE`, the columns that follow the row have the new column's value, or their names are ambiguous.

**Cause**, inferred. The deparsed alias list is applied by position to the wider row.

**No fix was tried.**

**Test.** `TemporaryTableTypesTest.viewKeepsItsOrdinalityAfterAnAttributeIsAdded` is expected to fail.
