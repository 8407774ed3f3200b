# A writable MySQL replica that had stopped was read like a primary

**Found by** a review of the fix for [stale replicas](bug-mysql-identity.md).

**How it showed.** Without `REPLICATION CLIENT`, its rows were returned however old they were.

**Cause.** Only running replication counted as a sign of a replica.

**Fix.** All status and system variables that an account with only `SELECT` sees were compared between a primary and a replica. Each sign now refuses the source until the privilege is granted.

| Replica | MySQL 9.6 | MariaDB 10.11 |
|---|---|---|
| Configured or stopped | `Com_change_replication_source`, `Com_replica_start`, `Com_replica_stop` | `Com_change_master`, `Slave_heartbeat_period` |
| Restarted | `SOURCE_POS_WAIT`, which needs no privilege: it fails if there is a named channel, and is not NULL if the applier runs and the log's name matches | `Slave_heartbeat_period` |

**Open.** A restarted, writable MySQL replica shows no sign if its default channel's applier is not running, or its source's log has an unusual name; `MySqlConnectionTest.refusesAWritableMySqlReplicaWhoseApplierHasNotStarted` is the expected failure. Foreign UUIDs in `gtid_executed` also mark every restored or promoted primary. Requiring the privilege of all sources would refuse every account that has only `SELECT`.

**Cost.** A promoted replica needs the privilege until its next restart. So does a primary that has run a replication command without effect, whose counters equal those of a replica that was stopped after a restart.

**Test.** `MySqlConnectionTest.refusesAStoppedWritableReplicaWithoutThePrivilege`, which was an expected failure, `refusesAWritableReplicaThatIsStoppedAfterARestart` and `refusesAWritableMySqlReplicaAfterARestart`.
