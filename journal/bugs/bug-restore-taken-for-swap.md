# A source's restore made saved views unavailable

**Found by** an independent test of the operator's tools.

**How it showed.** After `pg_dump | psql` into a new server, views failed with "has renamed table".

**Cause.** The dump creates tables in alphabetical order, so two tables with equal columns exchanged their OIDs, which looks like a swap by renames.

**Fix.** Each import records the server's system identifier, and equal tables are not matched by the OIDs of two servers. If the role may not call `pg_control_system`, they still are.

**Cost.** One more round trip for each import. A swap that happens in the same poll interval as a `pg_upgrade` is taken for a restore.

**Test.** `RestoredSourceTest`.
