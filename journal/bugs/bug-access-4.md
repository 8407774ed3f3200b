# access-4: a new account inherited from a removed one of the same name

**Found by** an independent test of access control.

**How it showed.** The old connection read the new account's tables, and the new account the old one's results.

**Cause.** A user was only a name.

**Fix.** The users file counts the removals of each name. Sessions, queries, idempotency keys and views belong to the name and that count. A random ID was tried first, but a file that is generated again, or on each node, then separated users from what they own. The file also lists the names that the last command wrote, so the next command counts an entry that was deleted by hand. An entry that is both deleted and written again by hand looks like a new password, and keeps the account.

**Test.** `AccountTest.givesANewAccountNothingOfARemovedOneWithTheSameName` and `UsersFileTest.givesANewIdentityToANameWhoseEntryWasDeletedByHand`.

**Cost.** The users file has version 3.
