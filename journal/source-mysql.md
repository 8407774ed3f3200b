# MySQL and MariaDB sources

**Problem.** Only PostgreSQL could be a source. A bridge through `mysql_fdw` returned 59,535 groups for four values. The promise had to stay the same: PostgreSQL's answer over the mapped rows of one snapshot.
All observations are from MySQL 9.6.0 and MariaDB 10.11.19.

## A printer of its own

The PostgreSQL printer with hooks was the alternative. Nearly every clause differs (derived column lists, NULL order, casts, arrays, `LATERAL`), and its default is to print, whereas here the default must be to refuse.
The new printer knows nine operators, and throws on any other. `Dialect` gained the questions that the planner had answered for PostgreSQL without asking: which inputs a source takes, and whether it correlates.

Each logical type has one representation in a statement, so the allowlist needs only logical types. Two facts about stored columns still matter, long text and wide decimals; they come from the query's own scans.

| Question | Options | Choice |
|---|---|---|
| Exact text | `CAST AS BINARY`, or a binary collation without padding | The collation, under which `LIKE` and `CHAR_LENGTH` count characters. The column's own equality is added as a superset for its index. |
| Key sets | `IN` literals, or a join with a table of values | `IN`, which is a range access with an index and a binary search without one |
| Shipped rows | `JSON_TABLE`, whose size the optimizer does not know, or `VALUES` | `VALUES`, only for types whose every value MySQL has |
| Raising an error for a row | No SQL statement can signal | `EXP(1000 + n)` overflows, and its message names `n`. The partition guard adds `0 * RAND()`, so that it is not evaluated for the constant of an equality. |

Milliseconds for keys in a table of 1,000,000 rows, one run each on a busy machine:

| | MySQL | MariaDB, default | MariaDB, `in_predicate_conversion_threshold = 0` |
|---|---|---|---|
| `IN`, 2,000 primary keys | 81 | 431 | 11 |
| `IN`, 100,000 primary keys | 933 | 3,448 | 366 |
| `IN`, 100,000 keys without an index | 393 | 892 | 387 |
| `IN`, 100,000 text keys | 1,862 | 6,886 | 614 |

## Wrong guesses

- **"Dates compare exactly."** With an index on a `DATETIME(0)`, both servers matched `00:00:00` for `= '00:00:00.4'`: the lookup rounds its key and does not compare again. MySQL does the same for `TIMESTAMP`.
  So a stored column is compared only with literals of its own domain. An equality drops the others, and an inequality moves to the next value of the domain, which also handles infinities.
- **`MAX` of text.** With `V` = `CONVERT(column USING utf8mb4) COLLATE ...`, MySQL's `SELECT MAX(V) ... GROUP BY V` returned `Ă©99` for a `cp1250` column's `é99`, and corrupted `utf16` too.
  One generated query in about 9,000 found it. Counts, sums and the keys themselves were right in 99 statement shapes and five character sets, as was MariaDB. Extrema of text now run on nodes.
- **`IS NULL`** matches a zero date in a `NOT NULL` column. `<=> NULL` does not.
- **`SET max_error_count`** needs a privilege on MySQL. A statement with warnings that cannot be listed therefore fails.
- **Any join may be pushed.** A join of a `DATE` with a `DATETIME` took 5 s for a few thousand rows on each side, as a nested loop. A pushed join now needs an equality of two like columns.
- **Printing `timestamptz` in the session's zone at the gateway** would need the JDK's rules to equal PostgreSQL's. The gateway prints UTC, and the private PostgreSQL converts.
  Conditions on `now()` get a superset that is wide enough for any zone.

## What only the workload found

Thousands of generated executions had no difference, because a retry or a slower plan hides each of these.

| Symptom | Cause | Change |
|---|---|---|
| 18 restarts in 100 queries, for a row outside its partition's values | MariaDB evaluates the condition on a row of NULLs if a primary key lookup finds nothing | The guard ignores NULL in a `NOT NULL` column, and is volatile otherwise |
| No MySQL partition was proven | After any `ALTER TABLE`, a constraint's literals print as `_binary'...'` | The proof accepts that form |
| A top-N over joins read 78,216 rows for 50 | Row goals use `WITH TIES` | MariaDB's own clause; on MySQL, `RANK()` over the rows within the first key's bound. MariaDB cannot use that bound, because it never evaluates a subquery with a derived table while it optimizes. Its own clause still read the whole range in a test. |
| A page after `(a, b) < (x, y)` read its whole range | Row comparisons are templates | They are expanded |
| An unindexed `EXISTS` on text compared all pairs on MariaDB | It materializes only plain equalities | Its table becomes a derived table, which gets an index |
| `max(version)` under a condition scanned the table | Only an unconditional extremum uses an index | It is printed as a top-N |

## Snapshots

Neither server shares a snapshot, so a query has one transaction at each source. A swap by `RENAME TABLE`, or a dropped partition, between the snapshot and a table's first read loses rows without an error.
The transaction therefore locks all of the query's tables first. A statement names the others in its text, not in `SourceSql.tables`, where they would count as finished work and prevent plan switches.
`SHOW CREATE TABLE` is the definition: one cheap statement that covers columns, constraints, partitions and the engine, and is sent with the locks and the first statement in one round trip.

Waiting DDL is invisible without `PROCESS`, but it blocks a new read lock. The control connection tries one every 150 ms while a transaction is older than 100 ms.

Views are omitted: their tables, engines and volatile functions cannot be verified with `SELECT` alone. MariaDB's constraints prove nothing, because a session can turn them off.

Fencing and the budget use named locks, which need no privilege. Lock names cannot be listed, so the epoch is one lock for each set bit.

A ping must end in a rejected login, because a server blocks an address after `max_connect_errors` incomplete handshakes. The first ping sent a login request without `CLIENT_PLUGIN_AUTH`.
MariaDB rejected it, but MySQL 9.6 counted it, and with a limit of 5 blocked the address after five pings. Loopback addresses and `skip_name_resolve` hide this.
The ping now names a plugin and answers the authentication switch, in the background, also if the greeting was late.

## Results

One run each, on three cores that other work shared.

| Check | Result |
|---|---|
| Differential: one node, four of six sources on MySQL or MariaDB, random collations | About 9,270 executions with one difference, `MAX` of text; 9,588 after its fix, with none |
| 28 faults at 5 queries/s, MariaDB | No violation; 1,166 answers checked |
| The same with random plans, MySQL | No violation; 1,022 answers checked. An earlier run at a load average of 150, before `max` became a top-N, had 11 queries of 100 to 180 s and no wrong answer. |
| Benchmark: 100 queries at scale 0.1, two of five sources on MySQL or MariaDB | Median 0.318 s against 0.328 s with PostgreSQL alone; p99 0.75 s against 0.57 s |
| Differential with several nodes, five schemas | 12,919 executions and no wrong row. One plan without rewrites timed out on a busy machine. Three sorts failed with 53200 under forced spills, before stages that may restart kept their inputs; the schema with two of them then had no difference in 3,965 executions. |

Not run: MySQL 8 and MariaDB 11.
