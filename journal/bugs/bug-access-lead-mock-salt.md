# access-lead-mock-salt: an unknown user's salt differed between nodes

An independent test of access control found it. A real user's SCRAM salt is the same on all nodes, so two unfinished logins told
whether an account exists.

**Cause.** `ScramVerifier.createMock` derived the salt from a random key of its process.

**Fix.** Each node stores its key in `users-history.json`, and adopts the oldest key of its peers. A key derived from the users' verifiers
would let anyone test passwords offline, and one in the users file would be missing until a command rewrites that file.

**Test.** `OutdatedUsersFileTest.sendsTheSameSaltForAnUnknownUserFromEachNodeAndAfterARestart`.

**Cost.** None beyond that of K15, whose messages carry the key.
