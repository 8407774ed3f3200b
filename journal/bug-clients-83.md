# clients-83: a source's DDL rounds whole rows in a temporary table (open)

**Found by** an independent test of the fix of clients-70.

**How it showed.** A temporary table held whole rows of a source's table. After the source changed a column to `numeric(10, 0)`, the stored 1.499 read as 1.

**Cause.** For a relation's row type, only the attribute names are recorded.

**Not fixed.** No fix was attempted.

**Test.** `DerivedTypesTest.storedWholeRowKeepsItsScale`, expected to fail.
