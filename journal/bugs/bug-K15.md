# K15: revoked rights stayed in force

**Found by** a review of the manual's stated limits.

**How it showed.** The owner of a result downloaded rows of a table without a grant on it. A node whose users file was invalid, or had
missed a copy, still admitted a removed user.

**Cause.** Results were authorized by owner alone. Each node trusted the last valid users file that it had read.

**Fix.**

- Each read of a result checks the grants that the query used. Results of 0.2.0 record none, so their SQL is analyzed again under its saved
  search path.
- An invalid file limits the previous accounts to what its readable entries allow. Refusing everybody then was rejected: the manual promises that
  a typing error is no outage.
- Each node stores the digests of the files that it has loaded. A peer that still has one of the replaced files gets the current accounts,
  with digests for verifiers, and applies them as limits. A revision number would miss edits by hand, and a timestamp would make a restored
  copy the newest.

- A file without a readable entry may have removed anyone, so the node refuses everyone with 57P03 and reports itself unhealthy.
- If two files differ and neither is known to replace the other, both nodes apply the intersection.
- After a start, logins wait until a call to each live peer has ended. A peer that is silent for the first 3 s counts as down.
  Queries of sources also wait for the first quorum, and lookups for a copy in progress ([review](../review-recovery-limits.md)).

**Limits.** A node cannot apply a revocation that neither it nor a reachable peer has read.

**Test.** `AccountTest.refusesAStoredResultAfterItsGrantIsRevoked`, `UpgradeTest.refusesAResultOfEarlierReleaseAfterItsGrantIsRevoked`,
`UsersFileTest.appliesOnlyTheRevocationsOfAnInvalidFile` and `OutdatedUsersFileTest`.

**Cost.** Reports store the names of their tables. For results of 0.2.0, see [access-33](bug-access-33.md).
Each node checks the file four times a second, has the file `users-history.json`, and calls each peer after a change or restart. Not measured.
