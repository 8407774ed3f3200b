# Detecting DDL under a snapshot

## Problem
A snapshot does not cover DDL. After TRUNCATE or a rewriting ALTER it reads no rows, it reads
partitions attached later, and names resolve in the newest catalog. A plan may also be older than the
table: after `numeric(10,2)` becomes `numeric(10,4)`, a node would silently round.

## Options
| Option | Verdict |
|---|---|
| Lock the tables in the exporter for the whole query | Rejected. A queued ALTER behind that lock blocks the source's own INSERTs for as long as the slowest stage at any other source. It does not stop ATTACH PARTITION, and one blocked LOCK would stall a shared exporter. |
| Lock for each statement, then compare `pg_class.relfilenode` with `pg_relation_filenode()` and `pg_inherits` with `pg_partition_tree()` | Needs a different cache-reading function for each kind of change. It misses an ATTACH between the check and planning, and two columns that swap names. |
| **Read the same catalog rows in the snapshot and again after COMMIT** | Chosen. One prepared query, no explicit lock. |

A DDL transaction becomes visible before it releases its locks or sends invalidations. Whatever the
statement saw is therefore visible to the second read, and equal reads mean that nothing happened in
between. The query follows partitions, children and views, and includes the `xmin` of the linking
rows, because DETACH followed by ATTACH would otherwise compare equal. The first read is also
compared with the hash that the plan's catalog recorded. The coordinator ships that hash with the
stage: comparing with the gateway's own catalog would pass a stale plan whenever the gateway had
refreshed first.

The price is a retry where a lock would have made the DDL wait, including after a harmless VACUUM
FULL. That is the right side to err on when the source comes first.

## Cost
On loopback, a primary key lookup took 91 us of source CPU bare, and 342 us with its transaction,
snapshot report, settings and both checks of a ten-column table. The checks are prepared statements
under `plan_cache_mode = force_generic_plan`, warmed when the connection opens. The stage's own
statement switches to a custom plan, because a generic plan searches a key array linearly.

The first hash covered a type's name and an enum's labels only, so a changed composite, domain or collation gave wrong values.
It now covers types to any depth, constraints, unique indexes, view bodies and their functions, by OID and `xmin`, which is
possible because replicas are physical. One check of an eight-column table, with pgbench on a shared machine, where a query that
only finds the `pg_class` row takes 0.09 to 0.10 ms:

| Query | ms |
|---|---|
| First hash | 0.16 to 0.17 |
| Wider hash, one query for all kinds of table | 0.21 to 0.26 |
| Wider hash without the subplans for views and partitions (chosen for stored tables) | 0.17 |
| The same without the subplan for types | 0.16 to 0.18 |
| Only the `xmin` of the catalog rows (a GRANT would then force an import) | 0.14 to 0.16 |

The executor starts every subplan, even under a CASE that skips it. A view costs 0.42 ms, from 0.22.
The walk over partitions scanned `pg_inherits` for each leaf; without that, checking 500 partitions takes 15 to 20 ms instead of
26 to 29, on a loaded machine. With 4,000 tables the digest rose from 0.12 to 0.44 s, and the import from 0.7 to about 3 s.

## Not covered
The remote side of a foreign table. Tables that a view reads only through a function were not covered until 0.2.0.
