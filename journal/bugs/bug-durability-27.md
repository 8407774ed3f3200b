# durability-27: an append-only audit log stopped a healthy node

**Found by** an independent test of the fix for operations-12, which caused it.

**How it showed.** After `chattr +a`, every query was refused, health stayed 200, and a restart failed.

**Cause.** The file was opened without `O_APPEND`, and health ignored it.

**Fix.** It is opened for appending. Health is 503 while it cannot be opened. The test covers the health check; the attribute needs privileges.

**Test.** `AccountTest.savesNoQueryThatItCannotAudit`.

**Cost.** None.
