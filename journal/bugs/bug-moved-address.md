# Open connections kept reading a replaced server, database or role

**Found by** an independent test of the connectors.

**How it showed.** 75 s after an address had moved, the old server still answered. After PgBouncer's entry had moved to another database, answers alternated between the two. After `ALTER ROLE ... SET` narrowed a policy's setting, the gateway pinned the pooler's idle backends with the old value, which a later `RECONNECT` could not close.

**Cause.** The identity was checked only at a login, and a warm pool needs none. It lacked the database. It hashed the catalog's settings, which a backend reads only at its start.

**Fix.** A session logs in if it has not for 20 s, or 0.25 s for each database of the address. That login stays within the worker pool's limit: in a full pool it replaces the least used idle worker, or the next that is released. `LoginState` has the database's OID. A pooled backend is discarded if it started before this node first saw the current settings. Comparing values instead cannot see a custom setting that was removed. A login that fails does not end the session, because a password rotation causes that, but [a minute of failures](bug-successor-that-cannot-be-asked.md) stops new queries.

**Cost.** Three logins a minute for each session, and at most four a second for a server. A node's first connection through a pooler closes the idle backends that it is given.

**Test.** `ServerInstanceTest.noticesAMovedAddressWithoutAnyDemandForConnections`, `PooledSourceTest.discardsBackendsThatPredateTheRolesSettings`.
