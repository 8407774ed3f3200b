# PgBouncer's PAUSE never returned

**Found by** a tester of sources as they are deployed.

**How it showed.** `PAUSE` beside an idle gateway had not completed after 30 s, and PgBouncer queued all other clients meanwhile.

**Cause.** `PAUSE` waits until every backend is released, and [a pinned one](../source-poolers.md) never is. PgBouncer tells its clients nothing.

**Fix.** Only a new connection can see a pause: it gets no backend. So a session behind a pooler logs in every 5 s. While a login has had no answer for 3 s plus 15 round trips, and the server has room but no other client of the database or role, `PoolerPauseDetector` closes each worker that is idle or finishes its statement. In a pool that is merely full, that serves the login.
If it is still queued as long after the last worker, the session closes, and reconnects after `RESUME`. A [host check](bug-host-check-connections.md) through a pooler replaces its connection every 5 s.

| Rejected | Why |
|---|---|
| Releasing the backends of an idle session | The fence, the budget and each query's proofs need the control connection, and a busy gateway would still block the pause. |
| `SHOW DATABASES` at the pooler's console | It needs a setting, and works only for PgBouncer. |
| Releasing workers whenever a login is queued (the first fix) | A tester filled `max_db_connections` with an application, which took each released backend: an outage without a pause. |
| Closing the session at the first queued login | A pool below `max_connections` would fail running queries. |

**Limit.** A direct client looks like a pooled one, unless the role can see its address. `PAUSE` then waits as before.

**Cost.** A new backend every 5 s instead of every 20 s. A pause takes 10 to 15 s plus the longest running statement. A pooler without other clients that cannot open backends for 6 s looks paused.

**Test.** `PooledSourceTest.pauseCompletesAfterTheRunningStatement`, in both modes, `snapshotSurvivesAPoolBelowMaxConnections` and `snapshotSurvivesAPoolThatAnApplicationFills`.
