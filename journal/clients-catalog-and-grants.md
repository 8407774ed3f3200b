# Grants in the catalog, and the system tables

## Problem

Catalog queries run on the private PostgreSQL, which has one logical schema and none of the users.
A user should see only granted tables there, and `crosswind.queries` should show each user different
rows.

## Options

| Option | Verdict |
|---|---|
| Row-level security on `pg_class` | PostgreSQL does not apply policies to system catalogs. |
| One database per set of grants | Hides names completely, but each has its own type OIDs and its own copy of the schema to keep current. Not built. |
| One role per set of grants | Filters `information_schema` and the privilege functions, but `\dt` and JDBC read `pg_class` and list everything. Used, but not enough. |
| Replace the relation with a subquery in the canonical SQL | Chosen, on top of the roles. |

Canonical SQL makes the replacement safe: every column is qualified and keywords are upper case, so
a relation and its alias can be recognized from two neighboring tokens. The system tables use the
same replacement with their rows as a JSON parameter. Nothing is stored where another session could
read it, and they can be joined with source tables. Names are hidden from listings, not kept secret:
`'name'::regclass` still resolves, as in PostgreSQL. Data is protected by the check on the analyzed
query's tables, which does not depend on any of this.

## What running clients' statements found

- The first filter took the hidden tables from the catalog, which has no views, so a view over a
  hidden table was listed. The filter now asks `has_table_privilege`, which covers both.
- `getCatalogs` listed `postgres` and `template1`, which a tool then offers to open.
- `information_schema.table_constraints` shows nothing to a role that has only `SELECT`, and Metabase
  reads primary keys there. The roles also have `REFERENCES`.

Two more came from reading the code. `has_table_privilege(current_user, ...)` would name a role that
does not exist, so that argument is dropped. Over HTTP a catalog query would run as a stage, under a
role with no grants, and list nothing; it is now evaluated first and stored from its rows.
