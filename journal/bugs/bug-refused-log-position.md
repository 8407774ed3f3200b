# Configuring a replica could take down its primary

A replica's lag needs its primary's log position, which is read on the control connection. Any error
there closed the session. If the role may not call `pg_control_system`, every query of the primary
failed, although the source worked without the replica, and `crosswind check` reported nothing.

These statements now run as fallible commands: their error fails only the measurement, so the replica
is not read, and the log warns once. Inside an exporter's transaction, the rollback to the savepoint
is a pipeline of its own, because an error skips the rest of its pipeline. A worker would have
isolated the error too, but the lag would then be unknown whenever all workers are busy.

`crosswind check` runs the same statements for each source that has a replica or is a standby.

Test: `RefusedLogPositionTest`.
