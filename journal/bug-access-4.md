# access-4: a new account inherited from a removed one of the same name

**Found by** an independent test of access control.

**How it showed.** The old connection read the new account's tables, and the new account the old one's results.

**Cause.** A user was only a name.

**Fix.** `add-user` gives a new name a random `id`. Sessions, queries, idempotency keys and views belong to the name and that ID. Existing accounts have none, and keep what they own.

**Test.** `AccountTest.givesANewAccountNothingOfARemovedOneWithTheSameName`.

**Cost.** The users file has version 3.
