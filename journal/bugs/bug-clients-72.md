# clients-72: dropping a source's table broke its temporary copy, and the session (partly open)

**Found by** an independent test of the SQL clients.

**How it showed.** A source dropped its last table with an enum. Reads of a temporary copy failed with 42704, and so did each `CREATE TEMP TABLE`
and catalog query of that session.

**Cause.** Only types in use are imported, and those statements define all of the session's temporary tables.

**Fix.** They define a placeholder for a table with a column of a missing type. The catalog lists it without columns.

**Open.** The copy itself fails until a source uses the type again. Any node may run a stage that names the type, so all nodes would have to keep it
for one session. That was not tried. A query with the copy's name in a string fails as well.
A missing type or collation that is no column's type still fails the other statements too.

**Test.** `TemporaryTableTypesTest.tableWithAMissingTypeAffectsNoOtherStatement`, which failed without the fix.
`tableOutlivesTheLastSourceTableWithItsType` is expected to fail.

**Cost.** One more lookup in those statements if a column has a missing type or a relation's row type. Not measured.
