# clients-84: harmless type definitions are refused (open)

**Found by** an independent test of the fixes of clients-70 and sources-61.

**How it showed.** A temporary table failed with 55000 after its source recreated a domain with more digits. A domain's default with a wider cast failed with 0A000.

**Cause.** Both fixes refuse any other definition or modifier. They stay, because they replace wrong values.

**Not fixed.** No fix was attempted.

**Test.** `DerivedTypesTest.temporaryTableSurvivesAWidenedDomain`, expected to fail.
