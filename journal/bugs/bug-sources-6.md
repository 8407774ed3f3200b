# sources-6: a schema swap or a replaced function mixed two states in one query

**Found by** an independent test of the source connectors.

**How it showed.** Two sums of the same rows differed after `ALTER SCHEMA ... RENAME` behind a function, or `CREATE OR REPLACE` of a policy's function.

**Cause.** The hash had the schema's OID instead of its name, and only the functions that a view calls directly.

**Fix.** The hash has the schema's name. PL/pgSQL calls have no `pg_depend` rows, so a table whose views or policies call any user-defined function compares all of the database's functions, except procedures and trigger and temporary functions.

**Test.** `SourceChangeTest.releasesNoRowOfAChangedTable`.

**Cost.** Any function DDL at the source makes the running queries on such tables retry.
