# Finding wrong answers with generated queries

## Problem
A random query usually has several correct answers: ties under LIMIT, float sums, and which of
`1.0` and `1.00` stands for a group. A tolerant comparison would also hide the faults that matter
most, such as a lost digit in `avg`.

## Options
- Compare loosely, by value. Rejected: it cannot see a changed scale or type.
- Normalize every output. Rejected for the same reason.
- Make the query determinate, and compare text exactly. Chosen. A value is normalized only where SQL
  picks among equals (a group key, `min`, DISTINCT, a set operation, LIMIT), and outside that
  operation, so that the planner still sees the raw key.

The generator is checked without Crosswind: the same queries run on two servers with different row
orders and plans. In 10,000 queries this found two differences, both from PostgreSQL 15's handling
of constants and subqueries in grouping sets. Those sets now hold only plain columns. That run took
500 s with JIT compilation on; with it off, 1,500 queries take 9 s.

SQL is built as fragments that list their own reductions, so shrinking needs no parser. An invalid
reduction is simply rejected by the reference.

## What it found

| Fault | Effect | Found by |
|---|---|---|
| ORDER BY and LIMIT after a set operation went to its last branch | Wrong rows | Fixed queries |
| A subquery in GROUP BY or DISTINCT ON differed from its copy in the select list, in three ways: aliases, isolated subqueries, copied WITH queries | Error | Generator |
| Pruning left DISTINCT ON without a select list | Error | Generator |
| An untyped literal made a derived table's type unknown, and it was still shipped | Error | Generator |
| `COLLATION FOR`, `now()` in FROM, SEARCH and CYCLE columns | Error | Fixed queries |
| One query with false statistics made admission refuse all others | Refusals | Generator |
| A node was healthy before its sources were imported | Error | Generator |

The expectation was that most faults would be wrong rows from pushdown. Only one was wrong rows, and
it was in the parser. 20,000 token mutations of canonical SQL crashed the parser nowhere.

## Is it sensitive?
Faults were planted in the planner one at a time. Seed 20, two plans for each query:

| Planted fault | Queries until the first difference |
|---|---|
| Numeric, float and interval keys compared as bytes | 62 |
| The key filter under NOT IN drops NULLs | 173 |
| A partial count below an outer join loses the NULL-extended rows | 293 |
| Top-N pushdown ignores OFFSET | 1,356 |
| Every source is assumed to have the logical locale | None reported before the run was interrupted |

That schema had no table on the source with the C locale, and neither did three of seven others
that were checked. Such placements are now about twice as likely; the fault was not planted again.

## Results
The first 33,953 queries were run while the faults above were being fixed. The runs after the last
fix showed no difference in 122,382 queries. The planner kept changing, so they span several commits.
About 55% of the queries returned rows.

| Commit | Layout | Schemas | Queries | Plans for each |
|---|---|---|---|---|
| a6147b3 | one node | 1 | 5,997 | 2 |
| 870a521 | five nodes | 1 | 1,498 | 5 |
| bd60e48 | one node | 8 | 63,929 | 1 |
| 1f2ee4e | one node | 3 | 23,980 | 1 |
| 6989cfc | one node | 4 | 15,990 | 1 |
| c696a6c | one node | 4 | 9,988 | 1 |
| c696a6c | five nodes | 1 | 1,000 | 5 |

For the same CPU time, one plan each for many queries covers more query shapes than five plans each
for few, so the long runs drew one variant per query.

Not covered by those runs: tables had at most about 50 rows, so the generator reached neither spills nor inputs
that are copied into tables; and it used no bound parameters.

## New seeds on 4bafe0d3
The target was no difference in 20,000 new executions. **It was missed by one timeout.** None of 23,626 executions returned other rows, and there was no other unexpected error.
Each seed ran once, with all five plans for each query, on five cores that builds and tests shared:
`bin/crosswind-testbed differential --seed S --generator G --versions V --layout L --queries N`.

| Seed | Generator | Versions | Layout | Queries | Compared | Executions | Differences |
|---|---|---|---|---|---|---|---|
| 9000 | preconditions | same | regional | 500 | 493 | 2,465 | 0 |
| 9001 | special_values | mixed | regional | 500 | 500 | 2,500 | 0 |
| 9002 | general | mixed | regional | 400 | 391 | 1,955 | 0 |
| 9003 | preconditions | mixed | single_node | 1,000 | 982 | 4,910 | 0 |
| 9004 | special_values | same | single_node | 600 | 571 | 2,855 | 0 |
| 9005 | general | same | single_node | 1,000 | 989 | 4,941 | 1 timeout: bugs/bug-exactness-40.md |
| 9006 | special_values | mixed | single_node | 800 | 800 | 4,000 | 0 |

The 74 other queries were skipped because the reference failed (63), took over 250 ms (8) or returned over 30,000 rows (3).
An independent test of the same commit found exactness-30 to exactness-34, which none of these runs showed.

Four more runs tried to repeat the timeout, and none did:

| Seed | Run | Executions | Differences |
|---|---|---|---|
| 9005 | Its first 40 queries, three times | 570 | 0 |
| 9007 | general, same, single_node, 1,200 queries, `--variant forced_switches` | 1,182 | 1, in rows |

In that difference the reference is wrong. For `(SELECT x AS c0, 0 AS c1, x AS c3 FROM t) a GROUP BY GROUPING SETS (c1, c3, c0, ())`, PostgreSQL 15.18 returns
`trim_scale(c3)` and `trim_scale(c0)` in the same row. On a table of one row, 15.18 with `OFFSET 0` and 18.6 return NULL for one of them, as Crosswind did. A plan that
sends the whole query to a version 15 source may return that answer too; this was not tried. The generator still produces such queries.

## New seeds on d4ae4070
The target was again no difference in 20,000 executions. **It was missed by one error.** None of 20,606 executions returned other rows. The command was the same, on four shared cores.

| Seed | Generator | Versions | Layout | Queries | Compared | Executions | Differences |
|---|---|---|---|---|---|---|---|
| 9100 | general | same | single_node | 1,000 | 987 | 4,931 | 1 error |
| 9101 | preconditions | mixed | single_node | 1,000 | 976 | 4,880 | 0 |
| 9102 | special_values | mixed | single_node | 1,000 | 1,000 | 5,000 | 0 |
| 9103 | general | mixed | regional | 400 | 395 | 1,975 | 0 |
| 9104 | preconditions | same | regional | 400 | 387 | 1,935 | 0 |
| 9105 | special_values | same | regional | 400 | 377 | 1,885 | 0 |

The error was 21000, with `crosswind.disabled_rewrites = 'all'`, for `SELECT (SELECT ...) AS c FROM t15 ORDER BY key_int8 DESC, c LIMIT 2`. The reference has an index on `key_int8`, and
sorts incrementally, which evaluates the subquery only for the first rows: see bugs/bug-exactness-seed-9100.md.

Seeds 9106 to 9111 (general, single_node, 700 queries each, `--variant forced_switches`) added 4,153 executions with no other rows, and three timeouts: see bugs/bug-exactness-seed-9111.md.

## New seeds on d95b5b17
None of 10,925 executions differed. The layout was single_node, on three shared cores. Independent tests of the same commit found exactness-100 and exactness-110, which these runs missed.

| Seed | Generator | Versions | Queries | Compared | Executions |
|---|---|---|---|---|---|
| 9200 | general | same | 800 | 798 | 3,990 |
| 9201 | preconditions | mixed | 800 | 787 | 3,935 |
| 9202 | special_values | mixed | 600 | 600 | 3,000 |

Seed 9203 (general, mixed) ran with the fixes of exactness-80, exactness-82, exactness-100 and seed 9100, and was interrupted after 2,876 executions. It counted 8 differences, as many as it had connections. The two that it printed are 08006 from the interruption.

## New seeds on e160e27b
None of 20,550 executions differed, in the single_node layout. Nor did 10,905 on seeds 9210 and 9211 at `2c4dc0cf`.

| Seed | Generator | Versions | Queries | Compared | Executions |
|---|---|---|---|---|---|
| 9220 | general | same | 1,000 | 989 | 4,945 |
| 9221 | special_values | mixed | 1,600 | 1,600 | 8,000 |
| 9222 | preconditions | mixed | 1,550 | 1,521 | 7,605 |
