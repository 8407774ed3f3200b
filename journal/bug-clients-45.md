# clients-45: a temporary table ignored an imported domain's DEFAULT and NOT NULL (partly open)

**Found by** an independent test of the clients.

**How it showed.** An omitted column stored NULL instead of its domain's default, and a `NOT NULL` domain accepted NULL.

**Cause.** Defaults were not imported. A node's domain lacks NOT NULL, because it must hold the NULLs of outer joins.

**Fix.** A domain has its default if that is one constant at all its sources, and otherwise one that raises 0A000. The default is no part of the
compared definition, so sources that differ in it keep one type. During `INSERT ... VALUES`, `UPDATE` and `COPY`, a column of a `NOT NULL` domain has
that constraint, unless the write finds a stored NULL there.

What remains: a CHECK constraint that only the source can evaluate is skipped by those writes and for a parameter of the domain's type. Such a parameter, and a column that
`INSERT ... SELECT` omits, may also be NULL. Refusing all these writes would fail programs that store valid values.

**Test.** `ImportedTypesTest.temporaryTableUsesTheDefaultsOfDomains` and `temporaryTableRefusesNullForANotNullDomain`, which failed without the fix.
`temporaryTableRefusesAValueThatAFunctionOfTheSourceRejects` shows what remains.

**Cost.** An insert that needs a default such as `now()` fails, where it stored NULL. Cached schemas have version 4; version 3 is still read.
