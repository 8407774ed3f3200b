# clients-84: harmless type definitions are refused

**Found by** an independent test of the fixes of clients-70 and sources-61.

**How it showed.** A temporary table failed with 55000 after its source recreated a domain with more digits. A domain's default with a wider cast failed with 0A000.

**Cause.** Both fixes refused any other definition or modifier.

**Fix.** A temporary table accepts a base type or attribute that holds every old value, if the type is still of the same source.
A default's cast to `varchar(n)` is dropped if the literal has at most n characters. Any other cast with its own modifier is still refused.

**Test.** `DerivedTypesTest.temporaryTableSurvivesAWidenedDomain` and `usesADefaultWhoseCastDoesNotTruncateIt`, which failed without the fix.

**Cost.** None.
