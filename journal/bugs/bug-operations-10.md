# operations-10: a gateway's restart in a maintenance window ended reads from the replica

**Found by** an independent test of the operator's procedures.

**How it showed.** 08001 from the restart until the primary returned, with `limits.max_replica_lag_ms` at an hour.

**Cause.** The proof of the replica's lag was only in the gateway's memory, and a new one needs the primary.

**Fix.** While the primary is unreachable, the gateway sends its last proof to every node, which stores it in `lag-proofs.json`. The proof's time is on the replica's own clock, so the nodes' clocks do not matter. `pg_last_xact_replay_timestamp()` would need no state, but says nothing on a quiet source, nor that the replica follows this primary. If the gateway ends before it notices the outage, no proof is stored.

**Test.** `StandbyTest.lagProofSurvivesAGatewayRestartWhileThePrimaryIsAway`.

**Cost.** One small message a second to each node, during an outage only.
