# operations-101: a change of a source's settings failed running exports (partly open)

**Found by** an independent test of the operator's procedures.

**How it showed.** Raising `max_connections`, or changing `url` to a second role, failed an export whose first rows had left with 08006.

**Cause.** The gateway closed its session for any change of the server's settings.

**Fix.** A higher `max_connections` now enlarges the running session's pool.

**Open.** Every other change still reconnects, as does a raise from below 5, which needs a second control connection. Nothing was tried for a new role. Waiting for the old snapshots would let new queries
read as the old role long after the file has changed. Two sessions at once would have to share `max_connections`, and each lease would have to stay with its own.

**Test.** `SourceConnectionTest.snapshotSurvivesAHigherMaxConnections`. `runningStatementSurvivesAChangeOfRole` is expected to fail.

**Cost.** None.
