# Foreign keys in the catalog

**Problem.** BI tools propose joins from foreign keys, and the catalog had none.

| Option | Outcome |
|---|---|
| Real constraints in the private PostgreSQL | Not built. A migration replaces a table there, which would then lock each of its neighbors exclusively and cancel their analyses. Each key also needs four triggers and an equality operator. |
| Rows written directly to `pg_constraint` | Chosen. One statement lists the 6,039 keys of 60 databases. With no `pg_depend` row they affect no DDL, but `referential_constraints` cannot name the referenced key. |

A key to a table whose primary key is unique only within each partition is omitted: a tool would join by it across partitions, and multiply rows.

**Test.** `ForeignKeyTest`.
