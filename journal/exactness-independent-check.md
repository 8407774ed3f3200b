# An independent check of answers and promises

## Problem

After 0.1.0, answers came to depend on an analysis cache, Java arithmetic, gateway filters, late fetch, merged scans, hedges
and adopted stages. The query generator's tables have at most 50 rows and the fault checker runs without overload or users, so
neither shows that these paths ran. This check was written from the documents and the diffs, apart from the code under test.
Its scripts were temporary and are not in the repository. Everything ran on three cores, with `-XX:TieredStopAtLevel=1`.

## Answers

Two nodes with `memory_mb: 16` read three sources with tables of 300 to 400,000 rows: NULL and frequent keys, mixed key
types, a nondeterministic collation, NaN, infinities, and dates before 1 and after 9999. One PostgreSQL 15 was the reference.
The last runs, on `d27545e`:

| Test | Size | Evidence that the path ran | Differences |
|---|---|---|---|
| `differential --seed 9107` | 4,000 executions | | 0 |
| Queries aimed at the new rewrites, under four plans each | 1,352 executions | In `EXPLAIN`: 173 Bloom probes, 75 partition unions, 39 aggregate lookups, 35 HAVING bounds, 31 `<>` joins, 28 computed columns, 15 late fetches | 0 |
| Query shapes with changing literals, types and settings | 2,893 queries | About half were cache hits on `bf699f1` | 9, all the refusal below |
| Scans of one shape from 48 sessions, 5 users and 2 time zones | 2,400 queries | 1,352 merged statements | 0 |
| Inner, left, semi and anti joins with 290,000 rows of one key, or an empty input | 16 executions | Java joins in `EXPLAIN`; that they ran in blocks was not observed | 0 |

On earlier commits, 11,414 more aimed executions returned no wrong rows. Sixteen of them reached the timeout of 10 or 90 s,
15 under a random plan and one with a rewrite disabled. The two that were examined joined in Java on a key with few values and
left a selective `numeric` equality to PostgreSQL.

## Defects

| Defect | Found by | Fix |
|---|---|---|
| `IN ( $1 )` with an integer parameter and `IN (3)` shared a cached analysis, and the second failed with `XX000` | Reading the cache's key | `5919e69` |
| `SELECT m, m, count(*) ... GROUP BY ROLLUP (1, 2)` returned wrong subtotals, because canonical text cannot tell the columns apart | A test of equal literals | `5919e69` refuses it with `0A000` |
| A NaN in one node's work model spread to all nodes, and 20 of 131 queries failed in planning | `differential --seed 9104` | `60dddc8`; the seed then passed. It had not failed in every run, and the origin of the NaN is inferred, not traced. |
| A partition union ended at its first empty partition, and lost rows | **Not by this check**, but by a run of the `freight` workload | `cd39e58` |

The last one is a race: an empty partition must finish before the matching one. On the defective build, `differential` found
nothing in 4,500 executions, 2,000 of them with the report queries that were added for it. `ExactnessTest` now delays the matching
partition, and fails with the defect restored. Comparing small tables does not find defects that depend on timing.

## Promises

Both runs used `1eb207e`, once each. Later commits up to `d27545e` only move classes.

`faults --seed 7302 --count 20 --rate 6` injected every kind of fault, acknowledged 1,880 queries and found no violation.
Takeovers from one node took 3.8 s at the median and up to 16.2 s, with everything sharing three cores.

A second recorder ran three nodes on two cores, and two sources and a replica on the third, without a WAN. It had five users,
`max_queue_ms: 3000`, and a writer at each source whose rows disclose their version. Its phases were steady load, statements
that randomly sleep for 1.5 s, bursts of 200, twice the capacity of a source, three kills, two pauses, two SIGTERMs, and 10 s
without a quorum. The record has 740 merged statements at one source, 20 hedges, 29 replica switches and 40 takeovers.

| Promise | Checked | Result |
|---|---|---|
| Exact rows, from one state of each source | 2,561 answers | Held |
| A primary's snapshot is taken after submission | 2,626 snapshots | Held |
| An ID is never lost, and has one final state within 90 s | 2,566 IDs, on every node | Held |
| No ID without a quorum | 40 submissions | Held |
| A stored result reads the same again; an `Idempotency-Key` yields one ID | 1,845 results; 463 keys | Held |
| Grants apply to cached shapes; other users get 404 | 47 queries; 642 IDs | Held |
| A refusal has a hint and no ID | 1,120 refusals | Held |
| The estimate is frozen, and the actual time is reported | 2,566 IDs; 2,554 answers | Held |
| The median estimate is within 30% on a steady workload | 170 queries | 18%. It was 48 to 63% in bursts, overload and faults, and 71% for 27 queries just after two nodes restarted. |
| At most `max_connections` (10); a cancelled statement leaves the source | 9,939 samples; 3 queries | At most 9; within 0.12 s |
| Overload is refused, not queued | 749 queries, 261 refused | Nothing stalled, but accepted queries waited about twice `max_queue_ms` |

Of a burst of scans that take 70 ms each, 135 were accepted. Their median wait was 6.1 s and their median estimate 2.8 s. One run on
`fdc5e35` had accepted 66, with a wait of 1.8 s; whether that is a regression or variance is not known. At twice the capacity, 11 of
325 accepted queries took longer than `max_queue_ms` plus twice their estimate. A second user was never refused in either phase,
and took at most 2.6 s.

The recorder flagged one SQL answer for having three notices instead of two. The rule was wrong: both notices were there, and the third
was the node's shutdown message. Seven SQL clients received a complete and exact answer whose ID then became `failed`, because its
coordinator died before the final commit, as [guarantees](../docs/guarantees.md) allows.

## Changes to the tests

The fault checker's changes since 0.1.0 relax no check, limit or timeout. They add targeted faults, a full disk and a query kind.
Two side effects: a run that includes `full_disk` keeps node data on tmpfs, where `fsync` costs nothing, and a response body that
stops for 40 s counts as a failed request instead of blocking the checker. The changed assertions in unit tests follow deliberate
changes of behaviour, such as the confirmation of a switch to a long plan and the delay target of 25 ms.

## Not covered

Power loss, TLS, PostgreSQL versions other than 15, tables beyond memory, faults in the central layout, and whether a
split or a late binding ran in any checked query.
