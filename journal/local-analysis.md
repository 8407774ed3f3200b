# Analyzing SQL in the private PostgreSQL

The planner no longer reads deparsed text; [analyzed-tree.md](analyzed-tree.md) says why. The two round trips and the cache by shape
remain, and a template now holds algebra.

## Problem
Analysis must give PostgreSQL's own errors and types, produce canonical text, refuse everything
that is not a read-only SELECT, and fit a budget of 10 ms for all of Crosswind's work on a query.

## Design
Two round trips on a Unix socket:

1. Parse and Describe of the unchanged text give errors with their positions, parameter types and
   result columns. They also prove that the text is one statement, which makes step 2 safe.
2. The text becomes the body of a `BEGIN ATOMIC` function in a transaction that is rolled back.
   `pg_get_function_sqlbody` gives the canonical text and `prosqlbody` the analyzed tree.

The tree is only searched for fields: `commandType`, `hasForUpdate`, `funcid`, `relid`, `varattno`.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Which tables does it read? | `pg_depend` | `'orders'::regclass` in a catalog query is a dependency too, and built-in functions have none | `relid` in the tree |
| Is it read-only? | First keyword, or a list of dangerous functions | A write can hide in WITH, and a list misses new functions | The tree; every volatile function is refused unless listed as harmless, and also revoked |
| Collation of an expression | Describe; `pg_collation_for` | Describe omits collations and domains; the function needs execution | `varcollid` of `SELECT * FROM (query)` |
| Where does the function live? | `pg_temp` | A rollback also undoes the temporary schema, whose creation invalidates cached plans | A permanent schema, with one name per backend |
| Views | The rewriter | Its output cannot be deparsed from SQL | Substitute canonical text, then analyze again for distinct aliases |

The rejected options were ruled out by PostgreSQL's behavior, not timed.

## Measurements
Medians on a shared machine with a load average near 23:

| Operation | ms |
|---|---|
| Analyze a lookup in one table | 1.1 |
| Analyze a five-table join with GROUP BY | 1.8 |
| Describe an expression, not cached | 0.5 |
| Start: initdb, server, logical database | 910 |
| Install 1,500 tables of 300 sources | 2,680 |
| Install them again with nothing changed | 25 |

Each full analysis leaves dead catalog rows. With autovacuum every 5 s, `pg_proc`, `pg_depend` and
`pg_shdepend` measured 8.5, 10.6, 11.4, 12.7, 15.4, 12.8, 14.8 and 15.8 MB after each further 10,500
back-to-back analyses, and analysis took 2.1 to 3.2 ms throughout, with no trend. That run stands for
28 hours at 3,000 queries an hour. It is too short to prove that the size has a plateau.

## The cache by query shape
The first version had no cache, on the argument that it could save at most 2 ms. In a burst of 1,000 that is 2 s of CPU, and
each full analysis also writes to the catalog.

| Option | Verdict |
|---|---|
| Key by exact text | Constants differ from query to query. |
| Replace literals in the canonical text of an earlier query | Java would have to know which constant came from which literal, and how a value decides its type. |
| Let PostgreSQL analyze the query with parameters in place of its literals | Chosen, in `dea7514`. The result holds for all values by construction. |

Only literals after a comparison, in an IN list, or after LIMIT and OFFSET become parameters, because others can decide the
meaning (`ORDER BY 2`, `numeric(10, 2)`). A number's parameter has the type that PostgreSQL gives to that literal, so `1` and
`2147483648` are different shapes. A template is made at a shape's second query, and kept only if filling it reproduces that
query's full analysis exactly. Text, integers, decimals and ISO dates are then formatted in Java; every other literal passes
through its type's input function in one round trip, which also evaluates `'today'` again. The key includes the session's
settings, a schema change drops the cache, and grants are checked afterwards for every query.

Its own gain, from the same build with the cache disabled. One node and three lookup templates on 4 cores of a busy machine,
in two alternating runs:

| | Without | With |
|---|---|---|
| CPU of the private PostgreSQL for a query, ms | 4.3, 4.4 | 1.2, 1.3 |
| Median for one client, ms | 25.3, 26.7 | 20.4, 22.2 |
| Queries a second for 8 clients | 70, 68 | 78, 83 |

The property test (21 column types, 47 literals, two sets of session settings) missed two faults, which an independent check found:

- `IN ($1)` from a client and `IN (3)` had the same key, and the second failed with an internal error. The key now counts the literals.
- `SELECT m, m ... GROUP BY ROLLUP (1, 2)` has two grouping columns, but its canonical text `ROLLUP (m, m)` has one, so the
  subtotals were wrong, with or without the cache. It is now refused. Whether two expressions are equal depends on their
  literals, so queries with grouping sets get no template.

## Running as root
PostgreSQL refuses root, and the account `postgres` often cannot traverse the data directory's
ancestors, such as `/root`. Moving the data to `/tmp` would put large temporary files in memory on
many systems. The server instead inherits the open directory and uses `/proc/self/fd/9` as its path.
A parent-death signal ends it with the JVM. The kernel sends that signal when the starting *thread*
ends, so one platform thread stays for each process.
