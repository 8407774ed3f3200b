# The fault checker

## Problem

An answer is right if it equals a single-site run over the snapshots that it read. Under concurrent
writes no reference database has that state, and a replica's `pg_current_snapshot()` omits running
transactions: in an earlier spike, rebuilding states from it was right 420 times in 1,000.

## Options for the oracle

| Option | Outcome |
|---|---|
| Static data and a reference database | Rejected: a query that mixes two snapshots passes. |
| Invariants such as a constant total balance | Rejected: they check aggregates only, and not freshness. |
| An audit trigger, replayed for each reported snapshot | Exact on primaries. On replicas it needs a read inside the query's own snapshot, and it trusts the report that it should check. Not built. |
| **One writer per source, and rows that are a function of (ID, version)** | Chosen. |

Every answer discloses each source's version, through a scalar subquery or its rows' own stamps. The
expected rows then come from arithmetic, and the reported snapshot is checked separately, against each
version's transaction ID. The cost: commits at one source are serial, so a snapshot rarely has more
than one running transaction. The checks were written from the documented promises, without reading
the server's code.

## It can fail

Three mechanisms were disabled in turn, in a scratch build:

| Mutation | Faults | Caught as |
|---|---|---|
| `SET TRANSACTION SNAPSHOT` replaced by `SELECT 1` | none needed | 13 `EXACT_ROWS` and 19 `REPORTED_SNAPSHOT` in 148 queries |
| The log accepts a final state from any attempt, at any time | 8 pauses and isolations | 7 `SINGLE_OUTCOME`, 6 `DURABLE_RESULT` and 6 `REPORTED_SNAPSHOT` in 476 |
| A resent chunk is appended again | 12 pauses and link faults | 2 `EXACT_ROWS` in 1,012; one export had 64,308 rows for 40,000 |

Repeated on `21d587e`, after hedges, merged scans and adoption had been added, each was caught again: 15 `EXACT_ROWS` and 44
`REPORTED_SNAPSHOT` in 93 queries; 14 `SINGLE_OUTCOME`, 8 `DURABLE_RESULT`, 7 `REPORTED_SNAPSHOT` and 1 `EXACT_ROWS` in 584 over 6 faults;
and 1 `EXACT_ROWS` in 1,067 over 12 faults, an export of 93,056 rows for 80,000.

The fencing check relies on a second client that stays with the first coordinator through its pause.

## What it found in the server

No run of an unmodified server returned a wrong row or lost an ID. It found:

| Finding | Evidence |
|---|---|
| A report omitted the snapshot of a source whose stages survived a plan switch | 1 of 1,994 queries |
| While a gateway was being replaced, submissions got 400 | 160 in 38 faults |
| The query log stayed unavailable for minutes with a majority up: retries queued more commits | queries without a final state after 90 s, in several runs on saturated cores |
| One cut link made the log unavailable on all nodes for as long as it lasted | seen with faults of 30 s |
| A restarted node acted as gateway at an old epoch while it replayed its log | node logs |
| A gateway change used up a query's retries | 27 failed HTTP queries in 21 faults |
| A draining node cancelled queries instead of handing them over | 5 queries |
| A superseded attempt ran to its end at the source | node logs |
| A coordinator with a full disk fails its HTTP queries | 26 in each of two runs of 40 faults |

## Defects of the checker itself

- It read each page of a result from the next node, so one dead node made a long result "unreadable".
  It now tries the other nodes for that page, and the final audit reads a whole result from one node.
- It never polled a query whose acknowledgement arrived after its last resubmission, and the final
  audit skipped queries without a final state. Four such queries passed unnoticed; the table of
  affected queries gave them away, because they counted as hit by every later fault.
- A recovery conflict cancelled its own `pg_wal_replay_resume()`.
- The full-disk fault first covered the private PostgreSQL too. Root without `CAP_SYS_RESOURCE` may
  not change another user's limits, so it covers the JVM only.

## Runs on starved cores

The short run for CI failed once, with 25 stalled queries and a node that stayed unhealthy, on two
cores that it shared with three other runs. It passed on two less contended cores with the optimizing
compiler off. Both conditions changed, so which one mattered is unknown. The seed, load and limits are
the same; CI now turns that compiler off. A cluster that has too little CPU for its load can still
leave acknowledged queries unfinished for more than 90 s.

One replica read was 5.4 s old with a limit of 2 s, five seconds after a one-way partition had healed.
Its cause was not found in that run.
