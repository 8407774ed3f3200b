# Exports that pause for their clients

## Problem
[Leases](execution-bounded-spools.md) paused stages and transfers, but six kinds of export still failed with `53100`, and one of them refused a release's CI run. An independent test of the limits reproduced five with 41 to 90 MB of spill space.

| Export | Cause | Change |
|---|---|---|
| A view's, or a table's running chunk, to a client that pauses for 45 s | A running statement appended one batch each second for ever. | It pauses; see below. |
| Eight at once | Each kept 40% of what was free at its start. Later ones made an earlier file exceed what was free now, and its rows in transit failed. | A query that spills while the node is half full releases at once. The rule that a file leaves as much free as it holds no longer applies to a writer that backpressure bounds. |
| One at another node, now and then | The route's window is up to a 64th of the heap, so 64 MB could be in transit to 19 MB of space. This cause is inferred from the code. | Each acknowledgement carries a credit: a 32nd of the receiver's free space. |
| A cursor before its first `FETCH` | The lease opened with the first read. | Each result stream has a lease from its dispatch. It lets the first MiB through, which the reader withholds. |
| Equal ones | A shared result had no lease. | See below. |
| `UNION ALL` | Later branches had no reader yet. | They pause while the space is half full. |

## Pausing a running statement
A source ends a connection whose window stays closed for 60 s: PostgreSQL through `tcp_user_timeout`, MySQL through `net_write_timeout`. That is what frees its locks when every gateway is gone.

| Option | Verdict |
|---|---|
| Stop reading, and remove those timeouts | Not built. A cut link would leave a lock at the source for the 15 minutes of TCP's retransmissions, and a queued `ALTER TABLE` would block the source's own writes meanwhile. |
| Fetch from a suspended portal | Not built. The checks and the commit that follow in the same pipeline would cost each such statement a round trip, the lock monitor would have to watch idle backends, and MySQL has no equivalent. |
| Limit a chunk's bytes | Not built. It does not cover views and MySQL. |
| Read 32 kB a second | Built first, for receive buffers of 6 MB. Newer kernels allow 32 MB, and an independent test of this change lost a connection to a source 65 ms away after two minutes. |
| **Read 64 kB a second** | Chosen. Linux reopens a window once a 16th of the receive buffer is free (2 MB of 32 MB), and wakes a writer once a third of the send buffer is (1.3 MB of 4 MB). That takes 32 s, plus at most 15 s for the pause after one large batch. |

So a pause is not free: it takes 3.9 MB of spill space a minute for each running statement. Statements pause only once the space is half full, so the other half bounds this. A client that leaves rows unread for 15 minutes is disconnected.

The pause is in `SlotListener`, which every dialect's rows pass. It ends with the backpressure, with a cancellation, when the lock monitor aborts the statement, or when a server that holds the query's transaction has sent the last row and so times its idle transaction. With the first rate, exports from MySQL and MariaDB survived pauses of 150 s.

## Why waiting cannot deadlock
- A writer waits for a reader that reads now, and that reader waits only for its own consumers. Such a chain ends at a client or at an operator that consumes.
- A chain that ends at a paused client holds connections. Paused chunks do not count against the cores' chunk limit, so other scans run beside them, but they leave the connections that are reserved for short statements. Once the rest are held, admission sees a stall and refuses long statements. A scan that starts on a half-full node runs its first chunk alone, so it usually pauses on one connection.
- A union's later branch is the one wait for a reader that does not read. It pauses only if no stage that this would pause feeds an earlier branch (`IndependentStreams`). The first version left that to the timeout below, but a paused common statement still delivered its 32 kB a second, which counted as progress: a query of 0.5 s ran until its timeout. The current branch may also need a connection or a slot of the paused one, which the plan does not show, so `InputConcatenator` lets the later branches go on once the current one has been silent for 30 s while the union's own consumer is ready and [no stage below it is at work](bugs/bug-union-behind-a-silent-branch.md). They must then fit, as they always had to.

## Shared results
| Option | Verdict |
|---|---|
| A lease for each member | Not built. One user's paused cursor would stall the others' queries until it ends. |
| **Withhold a shared result until it is complete; if it would have to pause, each member starts again alone** | Chosen. No row has left, so SQL clients can restart too. The cost: the first row of a shared result above 1 MiB waits for its last. |

## Refusal
Even an export that pauses at once holds its withheld MiB and its rows in transit. Each SQL query whose result is expected above 2 MiB reserves that much, out of half of the node's spill space and memory for intermediate results; beyond that it gets `53000`. With 1 GB this allows 250 at a node.

## Tests
`PausedExportTest` has each kind on nodes with 19 MB, a pause of 75 s, and DDL during a pause. Eight of its nine cases failed before the change; the one for DDL passed. `InputConcatenatorTest` covers the stalled union.
