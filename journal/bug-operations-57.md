# operations-57, operations-58, history-34: two remaining effects of proof checks (open)

**Found by** an independent test of the catalog's fixes.

**Symptom.** If one DDL statement commits at a source and the next holds the table's lock, queries that would skip it wait for the
lock (operations-57; an independent check under faults found it as history-34). For up to 2 s after a source's return, its last proof still applies (operations-58).

**Cause.** Any change voids the proof, and PostgreSQL needs the lock to prove it again. The gateway reconnects only every 2 s.

**Fix.** None was tried. The first needs a hash of only what the proof depends on. The second needs a connection attempt for each
query, which would delay other regions during an outage.

**Test.** See bug-remainders.md.

**Cost.** None.
