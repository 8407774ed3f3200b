# access-8: a write of a temporary table ran set_config

An independent test of access control found it. It fixed other users' `random()`.

**Cause.** Writes run without analysis, and their login must be able to execute `set_config`.

**Fix.** `WriteParser` refuses the call, and identifiers with Unicode escapes, which could hide it. Closing
the connection after each write was rejected, because single-row inserts would each start a backend.

**Test.** `SessionEquivalenceTest#refusesStatement`.

**Cost.** None.
