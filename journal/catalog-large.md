# Large catalogs

## A lookup in 3,000 partitions
It took 182 ms, against 17 ms with 10 partitions, because the table's state hashed every partition's definition and file before and after the statement.

| Option | Verdict |
|---|---|
| Cache the state under a cheap fingerprint | PostgreSQL has no catalog version, and a fingerprint of `pg_class` misses `DROP NOT NULL` |
| A second hash in each plan | Changes messages and stored catalogs |
| **Omit the partitions from the hash if they add nothing to their parent** | Chosen. Such a plan assumes only the parent's constraints, which every later partition inherits, unless it is a foreign table. So the check first compares the parent's own hash. |
| **Compare the files of the relations that the statement has locked** | Chosen for small results. It is the check that views already had. The links of each locked parent are still summed, to notice a detached partition. |

Together: 14 ms against 13 ms; they were not measured apart. A table whose partitions have their own `CHECK` or `NOT NULL` constraints, and an inheritance parent, still pay for the whole definition.

A large result cannot wait for the statement's locks, so it keeps the full check. Once its early check has passed, it holds its locks and reads the same files to its end, so the final check ignores an attached partition.

## Imports
DDL on a small table beside those partitions stalled its next query for 20.6 s.

| Change | Effect |
|---|---|
| Bounds no longer scan all siblings, and an import reads only the tables whose digest differs | The stall fell to 2.4 s |
| A plain table skips the recursion over members | The digest fell from 2.0 to 0.28 s, and a full import from 4.5 to 0.64 s |

The first guess for the remaining 2 s was another join with `pg_inherits`. `EXPLAIN ANALYZE` showed 0.5 ms for each table in a recursion that returned one row: PostgreSQL sizes its hash table
from the estimate for the largest parent, and clears it for each table.

## A migration across 60 sources
With 101 tables at each source and one `ADD COLUMN` every 1.5 s, a query over all partitions took 18 s even with incremental imports. Each restart had all 60 sources digest their whole catalogs, which outlasted
the next `ALTER`. They are now asked only for the hashes of the query's tables. Merging and formatting all 6,000 tables was 60% of a node's CPU samples, so unchanged tables are reused by identity; those with user-defined types are not,
because merging a type has side effects. With both, on three cores, the slowest pruned lookup took 0.34 s, a lookup at another source 0.39 s, and the query over all partitions 0.9 s.

## Logins
A node runs at most 16 logins at once at each address, because hundreds of them on starved cores all time out and start again. The starved case was not measured again.
