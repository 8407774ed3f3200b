# clients-82: a temporary table's missing collation fails other statements (open)

**Found by** an independent test of the fix of clients-72.

**How it showed.** A source dropped the last table with a collation, or with a type in a temporary table's default. That session's `CREATE TEMP TABLE` and catalog queries failed with 42704.

**Cause.** Only the types of columns are checked before a temporary table is defined.

**Not fixed.** No fix was attempted.

**Test.** `DerivedTypesTest.catalogQuerySurvivesAMissingCollationOfATemporaryTable`, expected to fail.
