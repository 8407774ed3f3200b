# operations-55: a silent source stalled the queries that skip it

**Found by** an independent test of the catalog's fixes.

**Symptom.** Lookups of other regions took 10 to 13 s each, for half a minute.

**Cause.** Their proof checks waited behind one read, until its socket's timeout.

**Fix.** A check ends once the running read is 3 s old and the gateway counts the server as unreachable.

**Test.** `CatalogServiceTest.probeOfASilentServerEndsBeforeItsConnectionAttempt`.

**Cost.** Queries in the first 3 s of the silence still wait for them.
