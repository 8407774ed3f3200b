# exactness-11: concurrent statements exceeded the limit on views per user

An independent test of exactness found it. A user with 99 views ended with up to 109.

**Cause.** Only the session counted, before the commit.

**Fix.** The log counts too, and treats an excess as a conflict.

**Test.** `ViewStoreTest#rejectsViewBeyondItsOwnersLimit`.

**Cost.** None.
