# engine-12: a column with `COLLATE "default"` got its type's collation

**Found by** an independent test of execution on the nodes.

**How it showed.** `count(DISTINCT ...)` of `ann@` and `ANN@` was 1, in such a column of a case-insensitive domain.

**Cause.** Both the import and the analysis recorded the default collation as none. The logical table and each stage's input then took the collation of the type.

**Fix.** Both name the default collation where the type has another one.

**Test.** `cases/node-values.sql` of `CasesTest`.

**Cost.** Such a column is compared on a node instead of its source; not measured.
