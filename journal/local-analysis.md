# Analyzing SQL in the private PostgreSQL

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

No cache of analyses was built. Constants differ from query to query, so exact text rarely repeats;
a cache by shape would have to reproduce how a literal's value decides its type; and `'today'`
would go stale. It could save at most 2 ms.

Each analysis leaves dead catalog rows. With autovacuum every 5 s, `pg_proc`, `pg_depend` and
`pg_shdepend` measured 8.5, 10.6, 11.4, 12.7, 15.4, 12.8, 14.8 and 15.8 MB after each further 10,500
back-to-back analyses, and analysis took 2.1 to 3.2 ms throughout, with no trend. That run stands for
28 hours at 3,000 queries an hour. It is too short to prove that the size has a plateau.

## Running as root
PostgreSQL refuses root, and the account `postgres` often cannot traverse the data directory's
ancestors, such as `/root`. Moving the data to `/tmp` would put large temporary files in memory on
many systems. The server instead inherits the open directory and uses `/proc/self/fd/9` as its path.
A parent-death signal ends it with the JVM. The kernel sends that signal when the starting *thread*
ends, so one platform thread stays for each process.
