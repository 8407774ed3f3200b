# operations-lead-hot-copy: a node on a copied data directory killed the original's PostgreSQL

**Found by** an independent test, as a lead.

**Symptom.** Starting a node on a copy of a running node's data directory, on the same host, ended that node's private PostgreSQL.

**Cause.** The copy contains `postmaster.pid`, so the running server was taken for an orphan.

**Fix.** The server's command line has the device and inode of its data directory. Only a server with the same values is ended.

**Test.** `PostgresProcessTest.keepsTheServerWhosePidFileWasCopied`.

**Cost.** An orphan of 0.2.0 lacks the argument, so only its parent-death signal ends it.
