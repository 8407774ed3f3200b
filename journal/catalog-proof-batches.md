# Confirming proofs: batches or leases

## Problem
Each pruned query sent one request to every partition's source, and waited for the skipped ones. That cost 0.5 ms at nodes and 0.8 ms at the source for each of them,
and a far source added its round trip to a local lookup. While one source was paused, every lookup of the others waited 3 to 4 s.
Any `ADD COLUMN` at a skipped source restarted the query.

## Options
Both were built. One node, a skipped source behind 120 ms, a lookup every 30 ms and a writer at that source; one run each:

| | One call for each gateway | Lease of 700 ms under `ACCESS SHARE` |
|---|---|---|
| Local lookup, p50 | 139 ms | 11 ms |
| `ALTER TABLE` at the skipped source, five times | 1 ms | 625 to 796 ms |
| Its slowest `INSERT` meanwhile | 12 ms | 791 ms |
| `ALTER TABLE` with `lock_timeout = 100ms` | 0 of 10 fail | 10 of 10 fail |
| Terminate the lock's holders, drop the constraint, insert a stray row, query | Error 23514 | **The row is missed, without a warning** |

The lease is commit `8d9f5744`. The last row decides, and a better lease cannot repair it: a lock ends with its backend, and the coordinator learns of that a one-way
delay later at best. Migration tools that terminate their blockers do exactly this. By inspection, a table lock also does not stop `ALTER SCHEMA ... RENAME` or
`ATTACH PARTITION`, and it keeps vacuum from truncating the table.

So an exact query pays one round trip to the farthest skipped source, overlapped with its execution, and a read at each of them unless another query shares it. A session that sets
`crosswind.max_staleness_ms` gets the lease's latency without any lock, because it has said that an older confirmation will do.

## The batches
- A gateway keeps each list of proofs under an ID, so a call has a constant size. It reads a source at most 50 times a second for all coordinators and tables. Reads overlap; the earlier
  rule of one read at a time added up to a round trip on a far path. A single client on loopback now runs into that rate: 20 ms for a lookup instead of 17.
- If the definition's hash differs, the gateway compares the hash of what the proof depends on. If that is equal, the query goes on, and the import runs in the background.
- A source that the batch does not confirm takes the earlier path, which waits for a reconnection or the next gateway.
- After 300 ms, every node pings the awaited sources. One that answers none within 550 ms is silent, and is pinged until it answers; meanwhile it keeps its last proof at once.
  That fixed timeout alone was wrong: behind a proxy with a round trip of 650 ms, a healthy source stayed silent for 12 of 12 queries, and a dropped constraint was missed. So a late answer, to a
  ping or to the gateway, ends the silence, and a source whose last ping took over 400 ms gets a timeout of 4 s.
  A timer that fires late proves only a pause of this node, and is ignored.

Three nodes and all sources on three shared cores, one client, one run each:

| | Before | After |
|---|---|---|
| 20 sources: p50; node CPU; source CPU | 17; 20; 12 ms | 20; 25; 15 ms |
| 200 sources | 199; 149; 264 ms | 81; 96; 196 ms |
| One skipped source paused for 8 s | 2.8 to 4.0 s for every lookup | 0.77 s for the first, then 13 ms |

Both runs of 200 sources shared their cores with other work, so only their CPU times are comparable.

**Wrong guess:** that messages were most of the cost. With one client, the reads themselves are: 0.7 ms or more in a backend with cold caches, against 0.17 ms under pgbench. Only sharing removes
them, so the cost of one query at a low rate still grows with the sources that it skips.

**Rejected:** keeping the last proof after a fixed second, whatever the cause. A paused gateway would then skip a reachable source on a dropped constraint. A source that answers a ping is therefore awaited.
