# A replaced server was read while its successor was full

**Found by** a review of [the refusal after failed logins](bug-successor-that-cannot-be-asked.md).

**How it showed.** After an address had moved to a server that answered `53300`, the old one answered for ever.

**Cause.** That error did not count, because a role's `CONNECTION LIMIT` below the budget causes it permanently.

**Fix.** It counts, unless the connected server is itself within a tenth of its own, the database's or the role's limit, which the session then asks every 5 s. Closing a worker to make room was rejected: at a full server, other clients would take each freed connection.

The same refusal now applies to the confirmation of skipped partitions, which a tester had found to be exempt.

**Limit.** If both servers are full, the old one is read until a login succeeds.

**Test.** `ServerInstanceTest.tellsAFullSuccessorFromItsOwnConnectionLimit`.
