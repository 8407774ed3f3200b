# clients-82: a temporary table's missing collation fails other statements

**Found by** an independent test of the fix of clients-72.

**How it showed.** A source dropped the last table with a collation, or with a type in a temporary table's default. That session's `CREATE TEMP TABLE` and catalog queries failed with 42704.

**Cause.** Only the types of columns are checked before a temporary table is defined.

**Fix.** Those statements try each table's definition, and define the placeholder if it fails. This replaces the list of missing types,
and also covers a renamed enum label or a dropped field in a default, constraint or index.

**Test.** `DerivedTypesTest.catalogQuerySurvivesAMissingCollationOfATemporaryTable` and
`TemporaryTableTypesTest.defaultWithARenamedLabelAffectsNoOtherStatement`, which failed without the fix.

**Cost.** One subtransaction for each temporary table in those statements; not measured.
