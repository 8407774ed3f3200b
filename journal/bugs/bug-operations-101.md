# operations-101: a change of a source's settings failed running exports (partly open)

**Found by** an independent test of the operator's procedures.

**How it showed.** Raising `max_connections`, or changing `url` to a second role, failed an export whose first rows had left with 08006.

**Cause.** The gateway closed its session for any change of the server's settings.

**Fix.** A higher `max_connections` now enlarges the running session's pool. After a change of role in the same database, the old session shrinks to its connections in use and two spares, and closes with its last lease.
New leases use the new role at once, within the rest of `max_connections`. A takeover cannot terminate another role's sessions, so the old session also closes when the new one is lost.

**Open.** Every other change still reconnects. So does a raise from below 5, which needs a second control connection, and a change of role that would leave the new role under 8 connections, or while an earlier role is still in use.

**Test.** In `SourceConnectionTest`: `snapshotSurvivesAHigherMaxConnections`, `runningStatementSurvivesAChangeOfRole`, `previousRoleSharesMaxConnectionsUntilItsLastLeaseCloses` and `takeoverClosesTheConnectionsOfThePreviousRole`.
`runningStatementSurvivesAChangeOfRoleWithFewConnections` is expected to fail.

**Cost.** New queries have fewer connections until the old role's queries end, and each role has its own slots. It caused bug-operations-121.md.
