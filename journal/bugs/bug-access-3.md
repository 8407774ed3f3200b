# access-3: an extension's function changed shared connections

An independent test of access control found it. After one user's `isn_weak(true)`, others' invalid ISBNs were
accepted.

**Cause.** The refused functions were read before the extensions were created.

**Fix.** They are read again after each change of the types. `isn_weak` is also refused by name, because
PostgreSQL 15 does not declare it volatile.

**Test.** `SessionEquivalenceTest#refusesStatement`.

**Cost.** None.
