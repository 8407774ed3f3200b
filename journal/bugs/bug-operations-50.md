# operations-50: DDL at a busy source stalled the queries that skip it

**Found by** an independent test of the catalog's fixes.

**Symptom.** A lookup of another region took 37 s after a column was added.

**Cause.** Since the fix of K6 it waits for the changed source's import, which waited for a connection.

**Fix.** With `max_connections` of 11 or more, statements leave one connection to imports and other system work. Below that, a
query waits 1 s for a connection. It then keeps the old definition if the control connection shows that the proof still holds
(bug-operations-57.md).

**Test.** `BusySourceTest`.

**Cost.** One connection fewer for statements: 16 instead of 17 by default. Not measured.
