# Review of source connections

The connection budget, the verification of server instances, the detection of lost connections, channel binding and the refusal of logins
during a drain were run through the built server, with real PostgreSQL servers, on 3 cores of a busy machine. `pg_stat_activity` was sampled
every 50 ms. Each server had `max_connections = 100`.

## Found

| Fault | Fix | Test |
|---|---|---|
| `max_connections: 5` on each of 12 databases, which 0.3.0 served, made 10 arbitrary sources unreachable | The limit rises to 2 connections for each source, with a warning | `SharedServerTest.limitBelowTheMinimumOfAllDatabasesLeavesEachOneWorker` |
| Under a role's `CONNECTION LIMIT 30`, two of 12 databases got no worker, and their queries failed with 53300 after 22 s | The default budget stays within the limit of a common role | `SharedServerTest.defaultBudgetStaysWithinTheConnectionLimitOfACommonRole` |
| Nothing tested that a guard's `XC001` stays internal | A test with an exhausted retry budget on a fake clock | `FailedGuardTest` |
| The test of a refused session took any unreachable source as refused. Of sessions that start together, one too many can be admitted until its next reading. | It waits for the refusal | `SharedServerTest.refusesTheDatabasesBeyondTheBudgetUntilItIsRaised` |
| The test of borrowing once took 90 s of its 90 s timeout. If a busy machine looks far, its statements share workers. | They declare their real duration | `SharedServerTest.busyDatabaseBorrowsConnectionsAndSharesThemWithTheNext` |

For the first fault, keeping `max_connections` as a limit for each source would have changed nothing for old files. It was not chosen, because
the manual has always said "for each server", and an operator could then not state a total. Raising the limit to 3 for each source would give
more connections under a limit of 24 than under 25.

## Held

| Scenario | Result |
|---|---|
| 12 databases, 3 nodes, 24 clients; a source added and removed; a node paused for 25 s, resumed, killed and restarted | No failure in 2,793 queries; at most 50 connections; 25 after 100 s without queries, and the next join took 0.3 s |
| The same, with a restart of the server | 2 of 304 queries were refused as overload |
| 60 databases on five servers with one port on five loopback addresses, 3 nodes; joins of all, bursts of 200, a killed node | Every answer right; at most 48 connections on each server. Nodes refused 12 and 90 queries of two bursts for their own load. |
| 12 databases with a standby as replica, then as `url`; its restart, promotion and crash; `max_connections` changed under load | No failure. Replacing all 12 replicas by sources in one reload briefly took 56 connections. |
| A cutover behind one address, at 60 ms of round trip | No failure; at most 2 s |
| A statement of 60 s, a lock held for 60 s, a client that pauses an export for 58 s, a download and an upload of 40 s at 2 Mbit/s | None counted as a lost connection; the outcomes are those of 0.3.0 |
| SCRAM over TLS on 15 and 18, with RSA, RSA-PSS, ECDSA and Ed25519 keys and SHA-1 to SHA-512 signatures; `channel_binding`, `require_auth`, `verify-ca` | All as documented. A certificate signed with SHA-3 fails, as in 0.3.0. |
| Bursts of 8 at two sources 80 ms away, alternating with 0.3.0, four series of 120 queries | Medians of 0.23, 0.18, 0.16 and 0.15 s, against 0.22, 0.18, 0.16 and 0.18 s |

## Wrong guess

Four statements of 60 s blocked their user's lookups at that source, which looked like a lack of connections. 0.3.0 does the same with 19
connections open: it is the share of one user in `SlotScheduler`.
