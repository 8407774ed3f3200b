# history-15: a short outage took the connections above `max_connections`

**Found by** an independent check of clients' records under faults.

**How it showed.** 23 connections for a limit of 20, after statements were cancelled during a 3 s outage.

**Cause.** A closed connection counted for a fixed 200 ms, but its FIN had been dropped.

**Fix.** It counts until the control connection has terminated the backend and seen it gone.

**Test.** `SourceConnectionTest.endsABackendThatMissedTheCloseBeforeReplacingIt`.

**Cost.** One control statement and round trip for each closed connection.
