# Fencing gateways, and noticing restarts

## Problem
`max_connections` holds over the whole cluster. A gateway that is paused or cut off from the other
nodes still has its connections when its successor opens new ones.

## Options
| Option | Verdict |
|---|---|
| The old gateway lets go when its lease expires | A paused process lets go of nothing. |
| An advisory lock at the source, first come first served | An old gateway that has lost the cluster but not the source keeps the lock, and the source is unusable for as long as the partition lasts. |
| **The epoch in `application_name`; the higher one terminates the lower** | Chosen. A role may terminate its own sessions, so it needs no privilege, and it also clears the old gateway's statements and snapshots. Once that worked the lock added nothing, and it was left out. |

Only a *control* session of a higher epoch keeps a gateway out. The server ends those after 15 s of
silence, so a dead gateway of a cluster whose epochs were reset cannot block the source forever. A
worker is opened only after a round trip on the control connection, so a fenced gateway cannot refill
its pool before it has noticed.

The name also has a hash of the first node's address. Without it, two clusters in front of the same
sources, such as two builds in a benchmark, would terminate each other.

## Restarts
Snapshot identifiers repeat after a restart, so a stale one can import newer data without an error.
`pg_postmaster_start_time()` does not change in a crash restart. Instead of a check in every
statement, a new worker joins the pool only after a further round trip on the control connection,
which proves that both were alive at once. Losing a control connection discards the whole pool.

## Replica lag
`now() - pg_last_xact_replay_timestamp()` grows on an idle primary, and equal receive and replay
positions say nothing when the replication link is slow or down. The replica's gateway therefore asks
the primary's gateway for the log position once a second. Lag is 0 if the replica has replayed the
previous answer, and otherwise the age of its newest transaction, capped by the time since it was last
caught up. If the primary's own gateway cannot connect either, the replica is the best copy there is,
and it stays in use.

## Checked on running clusters
- Pausing the gateway of a busy source for 7 s, then resuming it: the source never had more than 15 of
  its 20 connections. The old sessions were gone within 0.1 s of the new gateway's first connection.
- A replica with `max_standby_streaming_delay = 100ms` under updates and vacuum logged 8 recovery
  conflicts during 40 queries, and all 40 returned the right count.

## Connections in 0.2.0

One node, the server's *gateway*, holds all connections to it, at most `max_connections` (default 20,
minimum 2). They appear in `pg_stat_activity` as `crosswind TAG EPOCH control` or `... worker`. A worker that runs a
query is `... QUERY_ID USER`, and its statement starts with `/* query_id=... user=... */`.

| `max_connections` | Control | Workers | Left free for a takeover or `crosswind check` |
|---|---|---|---|
| 8 or more | 2 | the rest | 1 |
| 2 to 7 | 1 | the rest | none: a takeover briefly uses one more |

A new gateway terminates its predecessor's sessions before it opens its second connection, and a
predecessor that finds a higher epoch stays away. A network partition between nodes therefore cannot
double the connections. The tag derives from the first node's address, so separate clusters leave
each other alone.
