# access-32, access-38, access-39: a syntax error kept a removed user

**Found by** an independent test of the operator's tools.

**How it showed.** A node received a users file with both the first `remove-user` and a YAML syntax error. The removed user could still log in.

**Cause.** After a syntax error, the node read only the unchanged lines. Without the new line `removed:`, the unchanged line with the user's name was
itself a syntax error, so nothing was revoked. The unchanged lines of a new user's entry had the same effect.

**First fix.** Only an entry with an error lost its changed lines. An independent test showed that 16 of 160 one-line errors still blocked every
revocation (access-38), and that a replaced password stayed valid if its entry had an error (access-39).

**Fix.** Each entry is parsed alone, without the lines that cause an error, and is sorted into its list by its keys.

**Test.** `UsersFileTest.appliesARemovalThatArrivesWithNewEntriesAndASyntaxError`, `appliesRevocationsWhicheverLineHasASyntaxError` and
`refusesAReplacedPasswordWhoseEntryHasASyntaxError` failed without the fixes. A file without any readable entry revokes nothing, so
`appliesTheRemovalOfTheLastUserBesideASyntaxError` is expected to fail.

**Cost.** While the file has a syntax error, each of its entries is parsed once more a second, and a line with a YAML alias counts as deleted. Not measured.
