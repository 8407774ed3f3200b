# access-lead-mock-salt: an unknown user's salt differs between nodes (unchanged)

An independent test of access control saw it once, and the code confirms it. A real user's SCRAM salt is the same on all
nodes, so two unfinished logins tell whether an account exists. No document promises to hide that.

**Cause.** `ScramVerifier.createMock` derives the salt from a random key of its process.

**Fix.** None. It needs a secret that all nodes share. A key derived from the users' verifiers was rejected: the salt would
let anyone test passwords offline. A key in the users file would work, but changes its format.

**Test.** None.
