# access-32: a syntax error kept a removed user

**Found by** an independent test of the operator's tools.

**How it showed.** A node received a users file with both the first `remove-user` and a YAML syntax error. The removed user could still log in.

**Cause.** After a syntax error, the node read only the unchanged lines. Without the new line `removed:`, the unchanged line with the user's name was
itself a syntax error, so nothing was revoked. The unchanged lines of a new user's entry had the same effect.

**Fix.** The file is split at its top-level keys and entries. Only an entry with an error loses its changed lines.

**Test.** `UsersFileTest.appliesARemovalThatArrivesWithNewEntriesAndASyntaxError`; its five cases failed without the fix.

**Cost.** While the file has a syntax error, each of its entries is parsed once more a second. Not measured.
