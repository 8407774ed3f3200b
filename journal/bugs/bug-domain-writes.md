# domain-writes: writes to a temporary table skipped constraints of a domain

**Found by** independent tests of the fixes of clients-45 and clients-80.

**How it showed.** A write stored values that the source's domain rejects: NULL elements and fields, constants that the table held elsewhere,
omitted columns and `ON CONFLICT` of `INSERT ... SELECT`, and any value if the constraint had a stable function or a source's own.
Constraints on text were also skipped if the source had another locale.

**Cause.** The check compared the rows before and after the write, which does not show the values that PostgreSQL converted. Other constraints were not imported.

**Fix.** After the rows are loaded, the write's transaction adds the missing constraints to the domain as `NOT VALID`, and the rollback removes them.
PostgreSQL then checks exactly what it would at the source. Unique names keep concurrent writes from waiting for each other.
A query's rows are parsed into a staging table first, and its literals and parameters are parsed again with the constraints. A node also evaluates clock calls, casts through text, `EXTRACT` and the base type's extension,
and uses the logical locale. Any other constraint refuses each new value with 0A000, except a NULL that it is certain to accept.

`temporaryTableRefusesNullForANotNullDomain` wrote such an unchecked value, so its domain's CHECK is now built in. Its assertions are unchanged.

**Open.** A query that writes no table accepts an array or composite literal, or a parameter, that violates those constraints.

**Test.** `TemporaryTableTypesTest`, `DerivedTypesTest.refusesANullElementOfANotNullDomain` and
`ImportedTypesTest.temporaryTableRefusesAValueThatAFunctionOfTheSourceRejects`, which failed without the fix.
`queryChecksTheElementsOfAnArrayLiteral` and `temporaryTableAcceptsAValueThatAFunctionOfTheSourceAccepts` are expected to fail.

**Cost.** A valid value is refused if only the source can check it; `ALTER ... TYPE` to the base type lifts that. If any imported domain lacks a
constraint, each write takes one more local lookup; not measured. A schema from an older cache lacks the new constraints until its source is reached.

**Closed by a refusal.** `InexactConstructs` refuses a literal, a parameter, a cast through text and a conversion of JSON or XML whose type contains such a domain, at any depth. An empty array is accepted. The rule also holds for the query of a write, which can still assign values of the base type.
The conditions of `UPDATE` and `DELETE` follow the same rule, so the second parse of a query's literals, and the split of an `UPDATE` into two statements, are deleted.
