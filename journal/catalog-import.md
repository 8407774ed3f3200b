# Importing and merging schemas

## Problem
Every node must plan against all sources without a remote call, while sources change, disagree with
each other or are down.

## Distribution
Only a source's gateway reads it, in one round trip. For 31 tables with statistics the import took
13 to 20 ms of source CPU and 48 kB, and the digest that detects a change took 2 ms and 0.2 kB. So the
digest is polled, at an interval that keeps it near 0.04% of a core, and nodes fetch a schema only when
its version is announced. The catalog is not in Raft: a stale one is harmless, because every statement
checks its tables' definitions (source-ddl-checks.md).

Polling alone left one gap: a query that names a new column failed in analysis, before any statement
could notice. An unknown name now triggers a rate-limited refresh of the sources that the text mentions.

## Decisions where sources disagree
- **A column in only some partitions.** Failing the table would make every rolling migration an outage,
  and NULL for the missing ones would invent data. The logical table has the common columns.
- **Different types.** An error that names both sources. Widening would need a cast in every pushed
  expression, and `integer` and `bigint` differ in overflow.
- **Types of extensions.** Mapping `citext` to `text` would change what `=` means, leaving the column
  out would change `SELECT *`, and refusing the table is too much for one geometry column. The private
  PostgreSQL gets a base type with text's input and output functions and no operators.
- **Domains** lose their constraints. A NOT NULL domain could not hold the result of an outer join, and
  a CHECK may call functions that exist only at the source.

## Declared partition values
Statistics can show a violation but not its absence, and a check inside each statement never sees the
pruned partitions, which are the ones that matter. So each partition is scanned, and it is not pruned
until the scan has passed. The first publication waits up to 5 s for that, so small sources never
have a period without pruning. Repeating the scan after 500 times its duration costs 0.2% of a core.
That leaves a window for a stray write. Only a CHECK constraint at the source closes it, and with
`constraint_exclusion = on` the same query then reads nothing.

## 300 sources: an attempt that measured the wrong thing
One node was given 300 sources of 10 tables that were all the same PostgreSQL server, with everything
on three cores of an overloaded machine. All 300 connected within 9 s, and a count over 300 partitions
was right. But health took 181 s and the query 7 to 32 s, because the cores were saturated: over 10
minutes the control connections used 1,225 s of CPU, or 0.64% of a core each, and the workers, which
import and poll, used 50 s. Load probes have a budget for each server, and 300 budgets are two cores.
A valid run needs separate servers with cores to match.
