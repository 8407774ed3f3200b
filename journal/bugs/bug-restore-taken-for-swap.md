# A source's restore lifted a guard, and made saved views unavailable

**Found by** an independent test of the operator's tools.

**How it showed.** After `pg_dump | psql` into a new server, views failed with "has renamed table". If the gateway had imported the empty database first, a wildcard grant also covered the renamed copy of a masked table.

**Cause.** The dump creates tables in alphabetical order, so they get each other's OIDs, and the record of renames followed those.

**Fix.** Each import records the server's system identifier. When it changes, `OidTranslator` moves the record to the tables' names. An OID still counts if it has kept its name, or belongs to a new name with the same columns, because `pg_upgrade` keeps OIDs. Column numbers are not compared across servers: a second test found that the return from a restored copy to a server with a dropped column disabled views. Of over 1,000 absent tables, those without renames are forgotten first.

**Cost.** One more round trip for each import.

**Open.** If the role may not call `pg_control_system`, OIDs are still compared across servers. A swap of two tables between the last import before a `pg_upgrade` and the first after it is taken for a restore.

**Tests.** `RestoredSourceTest`, and in `RenameHistoryTest` those of a restore to another server, a return, an upgrade and over a thousand tables.
