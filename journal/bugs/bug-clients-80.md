# clients-80: one old domain value blocked the writes of a temporary table

**Found by** an independent test of the fix for clients-45, which caused it.

**How it showed.** A domain had `CHECK (jsonb_array_length(VALUE) > 0) NOT VALID`, and a copied row had `'{}'`. `UPDATE`, `DELETE`, `CREATE INDEX` and
`DROP COLUMN` failed with 22023. `SET destination = origin` failed with 23514 for an old value of the columns' domain.
So did `SET list[3] = 1` and `SET pair.a = 1` for the NULLs that they imply.

**Cause.** `DomainWriteCheck` evaluated the constraints for all stored values, and counted a copy as a new violation.

**Fix.** It records the stored values before the write, and evaluates the constraints only for new ones. A value that another column, field or array
element of the domain had is taken for a copy. NULL elements and fields are skipped.

A constant that equals such a value was accepted too, and so was an explicit NULL element or field. bug-domain-writes.md replaced this design.

**Test.** `TemporaryTableTypesTest.writeDoesNotCheckStoredDomainValuesAgain` and `partialAssignmentDoesNotCheckImplicitNulls`, whose kinds of statement failed without the fix.
`updateChecksAConstantThatEqualsAViolationInAnotherColumn` and `updateChecksAnExplicitNullElement` showed those gaps.

**Cost.** Such a write copies the distinct values into a table of the private PostgreSQL and sorts its rows, once per constraint. Not measured.
