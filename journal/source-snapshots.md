# One snapshot for each source, at no extra round trip

## Problem
All stages of a query must read one snapshot of a source. PostgreSQL shares a snapshot through
`pg_export_snapshot()`, which is valid only while the exporting transaction stays open. That causes
two problems.

1. An exporter for each query needs a connection for each query. With 20 connections and a burst of
   200 queries over several sources, query A holds the last exporter of one source while B holds the
   last of another, and each waits for the other.
2. The identifier arrives one round trip after the export. In the central layout that is up to
   180 ms on top of a statement that itself takes one round trip.

## Options for the connections
| Option | Result |
|---|---|
| A quota of exporters; queries that wait share the next snapshot | Not built. Sharing makes the deadlock unlikely but not impossible, because queries reach gateways in different orders. A few long queries also take the whole quota and stall every short one. |
| **One READ COMMITTED transaction that exports a new snapshot for each lease** | Chosen. Each statement of such a transaction has its own snapshot, and all stay importable until COMMIT. No lease ever waits for a connection that another lease holds. 1,000 overlapping leases ran on 2 control connections, and the test suite runs 300 with `max_connections: 2`. |

The cost is that the transaction holds back vacuum from its oldest snapshot until its last lease
ends. Two exporters therefore alternate once a transaction is 5 s old. Below `max_connections: 8`
there is only one, and leases that overlap without a gap keep its transaction open.

## Options for the round trip
| Option | Round trips |
|---|---|
| Export, wait, import | 2 |
| Run the first statement on the exporter, in a savepoint | 1 for that statement and 2 for its siblings. It needs an exporter for each query again, and cancelling it by closing the socket loses the snapshot. Not built. |
| Each statement takes its own snapshot, and they are compared | Fails on any source with writes, and equal text proves nothing on a standby. Not built. |
| **Predict the identifier** | 1 for every statement. Chosen. |

The identifier is the backend number, the backend's transaction counter and the index of the export.
The gateway starts every transaction on that connection, so it can count them. The worker sends its
import at the same moment as the export, on another connection. To come second it first takes an
advisory lock that the export statement releases. Sixteen of those locks are held ahead, so that an
import may overtake several exports.

The format is not documented, so nothing but speed depends on it. Rows count only if the server's
real identifier equals the imported one, and otherwise the statement is sent again. The counter does
move by itself when an idle backend catches up on cache invalidations after much DDL; a test forces
that.

Measured through a delaying TCP proxy on a shared machine, for a primary key lookup, as medians:

| Round trip | Bare statement | Lease for one statement | Exported snapshot | 3 concurrent statements on a new snapshot |
|---|---|---|---|---|
| loopback | 0.16 ms | 0.44 ms | 0.71 ms | 1.13 ms |
| 2 ms | 2.7 ms | 3.3 ms | 3.8 ms | 4.5 ms |
| 180 ms | 183.7 ms | 184.2 ms | 184.7 ms | 185.3 ms |

No import of about 25,000 was mispredicted in that run.

## Sharing
The snapshot is taken when a lease's first statement gets its slot, and any export sent after the
lease was opened serves it. So there is no batching timer, and sharing grows with the queue.

| Leases (2 statements each, loopback) | Exports |
|---|---|
| 200 at once | 3 |
| 1,000 at once | 8 |
| 200 spread over 1 s, no queue | 200 |
| 1,000 spread over 1 s | 945 |

An export with its import cost 0.33 ms of source CPU (672 against 342 us for the whole statement).
Sharing saves at most that much for each query and source, so a timer that delayed queries to share
more is not worth having.
