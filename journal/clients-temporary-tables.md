# Temporary tables

Analysts join a spreadsheet or a data frame with the sources. The private PostgreSQL's sessions are
pooled and a source has no temporary tables, so neither can simply hold the rows.

| Option | For | Against |
|---|---|---|
| A backend pinned to each session that has a table | PostgreSQL does everything | A process per session; its locks on imported types block schema changes; a restart of the private server loses the rows; transactions must be mirrored. Not built. |
| Parse `CREATE TABLE` and `INSERT` in Java | No round trip | A second definition of assignment casts, defaults and constraints. An explicit cast to `varchar(3)` truncates where an assignment fails. Not built. |
| **Rows in the session; each write runs on a copy that is rolled back** | PostgreSQL's semantics and errors, no state outside the session, and savepoints are references to immutable versions | Each write creates the table again. A table with a unique key is reloaded for each write, so single-row inserts into it are quadratic. |

A query reads a table as a view over one `text[]` parameter per column, so the planner needs no new
operator. bugs/bug-clients-11.md describes how its name is resolved, and bugs/bug-clients-7.md how a write
restores its definition.

Values are stored in ISO and full-precision text. The settings of the session that wrote them would
not do: `IntervalStyle = sql_standard` and `extra_float_digits = 0` read back differently.

SQLAlchemy with psycopg 3, like JDBC and asyncpg, sends a batch as one execution per row. `to_sql` of
5,000 rows took 25.7 s, because each row created the table. Deferring pipelined executions and running
them on one copy, together with decoding binary floats and times in Java instead of in a round trip
per row, took 0.37 s. The two were not timed apart. One run each, on a busy machine.

A statement with a subquery never runs on the copy, because there it would bypass analysis and
read the empty logical tables. `INSERT` and `CREATE TABLE AS` run their query on the ordinary path
and load its rows; others are refused.

Plain `CREATE TABLE` is still refused. Treating it as temporary would make `to_sql` work without
`schema="pg_temp"`, but would silently lose a table that the user believes to be saved.
`if_exists="replace"` fails in SQLAlchemy, whose reflection omits temporary tables.
