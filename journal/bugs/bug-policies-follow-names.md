# policies-1 to 5, 17: policies failed open

**Found by** an independent test of the access guards.

**How it showed.** A restricted user got every hidden row: after a source renamed the table or a column that the filter reads; under the stored name that `all_tables` adds; under `SOURCE.orders` or a source's view with a wildcard; during a reload that removed the table with its policy; from `pg_stats` in the query's own stage; and from a group whose entry was deleted. `*` also granted extensions' functions, which may read any table.

**Cause.** A policy was looked up by logical name in the newest configuration, whichever catalog the query had, and a name without one was unrestricted. A filter's text was resolved again after DDL, so a missing inner column bound to the outer table. A stage analyzes its unfiltered inputs in its own transaction. An invalid users file kept the names of groups without an entry.

**Fix.** Each catalog comes with the policies of its configuration, and with the other names of their stored rows (../security-policies.md). A query whose table has left that catalog fails with 40001. Wildcards omit those names and, for restricted users, extensions. Filters and masks pass the binding check of granted views. A query with hidden rows may read only system relations that say nothing about stages. A group without an entry is dropped.

A review of this fix found views that reach the table through `crosstab`, `query_to_xml`, an operator or an aggregate, and a second spelling of the source's host. The import now follows operators and aggregates, and counts C functions. Two PostgreSQL sources are one if database name, table name and OID agree; the system identifier needs a privilege that a role may lack, and a false match only asks for an exact grant. The review also found that a restricted view's lookup tables need exact grants. That stays, because nothing says which input has the hidden rows.

**Test.** `PolicyGuardTest`.

**Cost.** Some grants and filters need an edit (docs/upgrading.md). While a source lacks a restricted table, restricted users lose its tables of `all_tables`. The binding check costs one more analysis for each policy text and schema version. The import has a further field, which older stored catalogs lack; until the next import, their tables count as sharing rows.
