# operations-29: a standby at a source's `url` was read with unlimited lag

**Found by** an independent test of the operator's procedures.

**How it showed.** After a switchover and paused replay, 101 of 200 rows, 30 s after their commit.

**Cause.** Only servers under `replicas` had a lag.

**Fix.** Any server in recovery has one. Without a configured primary, the proof is that the standby has replayed what it has received while streaming, or else the time of its last replayed commit. What remains: a standby cannot know of WAL that has not reached it, so a slow link, or a silent one within `wal_receiver_timeout`, is not counted.

**Test.** `StandbyTest.standbyAtTheUrlIsReadOnlyWithinTheLagLimit`.

**Cost.** A delayed or log-shipping standby at a `url` needs a higher `limits.max_replica_lag_ms`.
