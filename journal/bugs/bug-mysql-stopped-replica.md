# N17: a writable MySQL replica that had stopped was read like a primary

**Found by** a review of the fix for [stale replicas](bug-mysql-identity.md).

**How it showed.** Without `REPLICATION CLIENT`, its rows were returned however old they were.

**Cause.** Only running replication counted as a sign of a replica.

**Fix.** All status and system variables that an account with only `SELECT` sees were compared between a primary and a replica. Each sign now refuses the source until the privilege is granted.

| Replica | MySQL 9.6 | MariaDB 10.11 |
|---|---|---|
| Configured or stopped | `Com_change_replication_source`, `Com_replica_start`, `Com_replica_stop` | `Com_change_master`, `Slave_heartbeat_period` |
| Restarted | No sign | `Slave_heartbeat_period` |

**Open.** A restarted, writable MySQL replica shows no sign; `MySqlConnectionTest.refusesAWritableMySqlReplicaAfterARestart` is the expected failure. Foreign UUIDs in `gtid_executed` also mark every restored or promoted primary. Requiring the privilege of all sources would refuse every account that has only `SELECT`.

**Cost.** A promoted replica needs the privilege until its next restart.

**Test.** `MySqlConnectionTest.refusesAStoppedWritableReplicaWithoutThePrivilege`, which was an expected failure, and `refusesAWritableReplicaThatIsStoppedAfterARestart`.
