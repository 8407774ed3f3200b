# access-6: any user could erase the audit log

**Found by** an independent test of access control.

**How it showed.** 250 refused queries of 1 MB rotated every file away in 20 s.

**Cause.** Records had no size limit, and files were deleted by count.

**Fix.** A refusal records 4,096 characters. No file is deleted within a day. Each user has a token bucket of bytes, past which requests are refused.

**Test.** `AuditLogTest.deletesOnlyFilesThatAreOlderThanADay`, `AuditLogTest.refusesOnlyTheUserWhoExceedsTheQuota`.

**Cost.** The log can exceed 1.1 GiB: one user at the limit adds 21 GiB a day.
