# sources-10: one scan mixed a role's old and new settings

**Found by** an independent test of the source connectors.

**How it showed.** After `ALTER ROLE ... SET app.tenant`, a chunked scan under a policy returned rows of both tenants.

**Cause.** A connection keeps the settings of its login, and the pool mixed old and new connections.

**Fix.** A session records the role's `pg_db_role_setting` rows. Each new connection compares them, as does a poll every 5 s, and a difference closes the session.

**Test.** `SourceChangeTest.snapshotNeverMixesOldAndNewRoleSettings`.

**Cost.** `ALTER ROLE ... SET` and `ALTER DATABASE ... SET` make the running queries at that server retry.
