# Which server a connection has reached

## Problem

A session took a live control connection as proof that a new worker had reached the same server. Behind one address, that is false.
Three set-ups with a TCP proxy showed it:

| Set-up | Result |
|---|---|
| A balancer over two standbys, one with replay paused | Stale rows beyond `max_replica_lag_ms`, since lag is measured on the control connection |
| The address moves to a promoted standby, and the old primary keeps running | Answers alternated between the two |
| The same, with a query of two statements | Snapshot imports failed for 20 s, and the client got a guard's `XC001` |

## The identity

| Option | Verdict |
|---|---|
| System identifier and timeline | Standbys and restored copies share them. `pg_control_system()` can be revoked, and PostgreSQL checks that privilege even in a `CASE` branch that is not taken. |
| `inet_server_addr()` | One server has several addresses, and containers on different hosts have the same. |
| The control backend's `backend_start`, seen from the worker | Null if the role acts as a group. It also gives no key by which two databases recognize their common server. |
| **Start time in microseconds, and the server's own port** | Chosen. Gateways already need both, and they differ wherever the first option does. Promotion keeps them, so `LoginState` also has the recovery state. |

A crash recovery keeps the start time. It ends the control connection, so the heartbeat after each login stays.

`Connector` reads the state in the round trip that applies the settings, for control connections and workers alike. A query gains no round trip,
and a new session saves three.

## On a mismatch

| Option | Verdict |
|---|---|
| Discard the new connection and keep the session | A cutover would never be followed. |
| Try several connections before giving up the session | It makes a balancer usable by luck, and keeps reading the old primary meanwhile. |
| Close the session and reconnect | Right for a cutover. Behind a balancer it reconnects without a pause, and successive sessions answer from different servers. |
| **That, and refuse an address that returns to an instance within 10 s** | Chosen (`InstanceHistory`). A restart or a cutover never returns. The refusal ends 10 s after the last login at a second server, so a DNS record that flaps during a cutover needs no operator. |

A gateway notices a moved address only when it opens a connection. Until then the old server answers, as for any connection pool.

## The guard's error

`FailureRecovery` counted a failed guard against the retry budget, which the failed imports had spent. The planner limits how often a guard
fails, so it now plans again regardless. If rows have left, the client gets 40001.
