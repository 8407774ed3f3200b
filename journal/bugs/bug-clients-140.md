# clients-140: a temporary table lost the names of its `NOT NULL` constraints

**Found by** an independent test of the SQL clients. 0.2.0 does not have it.

**Symptom.** On PostgreSQL 18, `DROP CONSTRAINT` of a named `NOT NULL` constraint failed with 42704. A generated name changed when its column was renamed.

**Cause.** `TemporaryTableSchema` restored a validated constraint as a bare `NOT NULL`.

**Fix.** The column's definition has the constraint's name. PostgreSQL 15 has no such names.

**Test.** `TemporaryTableDefinitionTest.notNullConstraintsKeepTheirNames`, which failed without the fix. Its node always runs PostgreSQL 18.

**Cost.** None expected; not measured.
