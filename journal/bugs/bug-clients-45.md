# clients-45: a temporary table ignored an imported domain's DEFAULT and NOT NULL

**Found by** an independent test of the clients.

**How it showed.** An omitted column stored NULL instead of its domain's default, and a `NOT NULL` domain accepted NULL.

**Cause.** Defaults were not imported. A node's domain lacks NOT NULL, because it must hold the NULLs of outer joins.

**Fix.** A domain has its default if that is one constant at all its sources, and otherwise one that raises 0A000. The default is no part of the
compared definition, so sources that differ in it keep one type. During `INSERT ... VALUES`, `UPDATE` and `COPY`, a column of a `NOT NULL` domain has
that constraint, unless the write finds a stored NULL there.

A node's domain also lacks the CHECK constraints that are `NOT VALID` or not strict, such as `VALUE IS NOT NULL AND VALUE > 0`, and writes skipped them.
Those built from immutable built-in functions are now imported apart, if all of the domain's sources have them. `DomainWriteCheck` checks the
values that those writes and `ALTER TABLE` add, also in arrays and fields, and fails with 23514 (see clients-80). A table constraint would
have refused an `UPDATE` of another column beside a stored violation.

What remained until bug-domain-writes.md: a constraint with a source's own function or type, or a function that is not immutable, is skipped by those writes. A node lacks that
function and the tables that it may read. Sending each value to the source would break the promise that sources see a temporary table only in the
statements that join it, and refusing the write would fail programs that store valid values, so neither was built. A parameter of the domain's type, a
column that `INSERT ... SELECT` omits, and that statement's `ON CONFLICT` skip NOT NULL and both kinds of constraint.

**Test.** `ImportedTypesTest.temporaryTableUsesTheDefaultsOfDomains` and `temporaryTableRefusesNullForANotNullDomain`, which failed without the fix.
So did `TemporaryTableTypesTest.temporaryTableChecksNewValuesAgainstNonStrictAndUnvalidatedConstraints`.
`ImportedTypesTest.temporaryTableRefusesAValueThatAFunctionOfTheSourceRejects` showed what remained.

**Cost.** An insert that needs a default such as `now()` fails, where it stored NULL. Cached schemas have version 5; versions 3 and 4 are still read.
A write takes one more round trip to the private PostgreSQL, and two scans of its rows for each such constraint. Not measured.
