# K15: results stayed readable after a grant was revoked

**Found by** a review of the manual's stated limits.

**How it showed.** The owner downloaded rows of a table without a grant on it.

**Cause.** Results were authorized by owner alone.

**Fix.** Each read checks the grants that the query used. Results of 0.2.0 record none.

**Open.** A node with an invalid or outdated users file keeps its previous users, as PostgreSQL does with `pg_hba.conf`. Refusing everybody would turn each typing error, and each copy that has not reached all nodes, into an outage. That was not tried; closing it needs the users in the query log.

**Test.** `AccountTest.refusesAStoredResultAfterItsGrantIsRevoked`. `UsersFileTest.removesAUserAlthoughTheSameEditHasAnError` shows what remains.

**Cost.** Reports store the names of their tables.
