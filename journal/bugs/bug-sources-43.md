# sources-43: the multirange of an imported range type had no operators

**Found by** an independent test of the source connectors.

**How it showed.** `@>`, `=`, `ORDER BY` and `lower` failed with 42883.

**Cause.** A multirange was imported as an opaque type, and the check of a table's definition did not look inside it.

**Fix.** It is the multirange that a node creates with the range, under the source's name if that is free and in the range's schema. The check follows it to its range.

**Test.** `ImportedTypesTest.multirangeHasItsOperators` and `multirangeSeesANewLabelOfItsSubtype`, which failed without the fix.

**Cost.** None expected; not measured.
