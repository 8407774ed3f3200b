# A promotion stops a server of many databases for up to 42 s

**Open.** Found by an independent test of the limits.

**How it showed.** A host list's standby, 65 ms from the gateway, was promoted under one-row lookups. The slowest accepted lookup took 13 s with 150 databases, 16 s with 240, and 42 s with 450. No row was wrong or stale.

**Cause.** Each database selects its host and opens its control connection and spare workers for itself, through one queue of 16 logins (`LoginLimiter`). A thread dump had 1,167 queued logins, so a waiting query's login stood behind the spares of idle databases.

**Fix.** None was tried. `HostSelector.selectHost` could share a host's answer, and a login with a waiting query could go first.

**Test.** None.
