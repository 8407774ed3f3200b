# The query history

## Problem

`crosswind.queries` lists the newest 1,000 entries of the query log, which covered 86 s under dashboard load. Nothing said what a source had spent, or for whom.
The history had to keep 30 days outside Raft, within a disk budget, survive the loss of a node, need no further server, and answer in 2 s over a million entries.

## Who records

| Option | Verdict |
|---|---|
| Each coordinator writes a stream, which the others copy | Not built. A killed coordinator loses its last entries, and it never sees the outcomes that others commit: `unknown`, and cancellations of a silent node's queries. |
| Reconcile sets of IDs by hourly digests | Not built. Under load the current hour always differs, so it would be sent again each time. |
| A counter in the replicated state numbers the entries | Not built. Voters that upgrade from snapshots at different indexes would count differently. |
| **Each voter records what it applies, under the log's ID and index** | Chosen. It sends nothing for a query, a replay is idempotent, and a gap after a snapshot's installation is a range that another node fills. |

An expired range stays as a block without entries. Otherwise a node with a smaller budget would copy it again each minute.

A report's statistics may follow its final state, so an entry is taken when they arrive. If the coordinator fails in between, the log's clock ends the wait after 65 s, at the same index on every voter.

## How SQL reads it

Passing the rows as a JSON constant, as for `crosswind.queries`, would put hundreds of megabytes into a statement. So the private PostgreSQL has two unlogged tables as a cache of the files.
Writes of temporary tables run the client's own text there, so neither the reader nor the worker login may have a privilege on them. A third login runs only printed statements, in which a
user's rows are behind `OFFSET 0`. The price is that the history cannot be joined with sources in one statement.

One million queries with 380 characters and four sources each, on one node with three cores of a heavily loaded machine, through JDBC with a new connection; three runs:

| Statement | Seconds |
|---|---|
| One source's users yesterday (4 million usage rows) | 0.45 to 0.56 |
| All sources' totals | 0.78 to 0.87 |
| `LIKE` over all SQL texts | 0.71 to 0.83 |
| A join of both tables for one source and day | 1.17 to 1.21 |
| Loading the tables after a start (one run) | 31 |

The files took 99 MB and the tables about 1,050 MB. No index was needed. The tables grow tenfold faster than the files, so the budget counts both.

## Sessions

`pg_terminate_backend` may appear anywhere in a statement, as in `count(*) FILTER (WHERE pg_cancel_backend(pid))`. Treating only select-list calls in Java would have missed those.
The call is replaced by an expression that appends its argument to a parameter of the transaction, which Java reads afterwards. The session's own node checks the user again.
