# One answer from servers that differ

## Problem

Comparing a cluster with one PostgreSQL on hand-written cases showed about twenty kinds of wrong rows that 4,500 generated
executions had missed. The generator's tables had at most 50 rows and its sources were alike. Three kinds came from the servers
themselves: other time zone data, other versions, and the clock of a source's view.

## Time zone data

Debian's PostgreSQL 15 and conda-forge's 18 disagree about `America/Vancouver` from late 2026, so a join on `timestamptz` that
compared text returned 0 of 20,000 rows. PostgreSQL does not report the release of its time zone database.

| Option | Outcome |
|---|---|
| Never evaluate a zone-dependent expression at a source | Exact, but JDBC sets each session's zone, so every `date_trunc('day', ...)` report would fetch its whole table. Rejected without a measurement. |
| One digest of all zones at import | About a million conversions for each source, and any two releases differ somewhere, so the pushdown would be lost for all zones. Rejected. |
| A digest of one zone, when a query first uses it | Chosen: the offset every six days from 1840 to 2100, with each change bisected to the second. It misses two changes within six days that cancel. |

A zone that comes from a column, or from text that is cast, is never evaluated at a source.

## Versions

A list of the functions that changed can never be complete: `numeric ^ numeric` was found by accident. At a source of another
major version, only a list of common functions and operators runs.

## A view's clock

Each statement at a source is its own transaction, so `now()` in a view had a value for each statement.

| Option | Outcome |
|---|---|
| Refuse a query that reads such a view and calls `now()` | Exact, but it breaks ordinary reports over a view of recent rows. Rejected. |
| Take the query's `now()` from the view's statement | Works for one view at one source only. Rejected. |
| Send the view's definition with the query's value | Chosen. It needs the privilege on the view's tables, and does not reach into functions. Inner views are replaced by their definitions too. |
| For the remaining views, refuse only a query that has a second clock | Chosen. Such a view is read once, like a volatile one. A function counts only if its text, or that of a function that it names, has a clock call; counting every stable function would have refused most reports. Policies only filter rows, and each partition keeps its own source's time, as it keeps its own snapshot. |

## A subquery that no row needs

An uncorrelated subquery was a stage even if PostgreSQL would never run it. At a source of another version, where its cast cannot run,
the case with a quadratic join fetched rows until its 120 s timeout.

| Option | Outcome |
|---|---|
| A stage that starts on its consumer's first read | Not built. A private PostgreSQL gets its inputs before it starts. |
| An expression that raises an error in the subquery's place | Not built. Rows could leave before the error. |
| Derive from `OR`, `AND`, `CASE` and `coalesce` which rows may reach it, and guard that there is none | Chosen. It reuses the guard of row goals. A failed guard costs one more planning, so it is chosen if the subquery costs ten times its input plus 2 s, and always after a data error. |

A subquery in a join condition or inside a correlated subquery still starts at once.

## Still open

Of 110,000 generated executions on one commit, none returned other rows than the reference, and five exceeded 30 s on a machine
with a load average above 100. The reference needed under 0.25 s for each. Those that were printed have a product of large tables or a
correlated subquery.

## What found the faults of the planner on the algebra

| Method | Executions | Wrong rows | Errors |
|---|---|---|---|
| The generator with tables of up to 12,000 rows, extension types and inflated statistics | 100,000 | `sum(DISTINCT constant)` of no rows; keys of a `citext` column compared as `text` under `INTERSECT` | 6 kinds |
| The queries of PostgreSQL's regression suite, over tables split between two sources | 2,683 queries, 10 plans each | A join condition over three inputs was dropped; `DISTINCT ON` with a set-returning call; a page range applied to both sides of a self-join that read no column | 6 kinds |
| The fixed cases | All | `ORDER BY ... OFFSET 0` lost its order | 2 kinds |

The regression suite also differed in 25 queries because the reference, PostgreSQL 15, has faults that later versions fix or leaves the
order open. Line coverage of the planner under random plans showed which rules the generator never reached: constant conditions and
filters on the merged column of a full join. Its queries were also never degenerate, so 30% of them are now simplified at random. Without inflated statistics, the rewrites that need a minimum cost never run on small tables.

## What stays on a node, and why

An expression moves to a source only if it means the same there.

| Expression | Why it stays |
|---|---|
| Volatile functions (`random()`, `clock_timestamp()`) | They would run a different number of times. |
| Functions that describe the session or server, text search, `money`, `reg*` types, and `to_char` with locale-dependent formats | They depend on settings that differ between servers. |
| `COLLATE`, except `"C"` | The source may not have the collation. |
| Ordering, patterns and case conversion of text, at a source with another locale or encoding | Only `=` and `<>` mean the same there. |
| At a source of another major version: casts from text, and all but the common functions and operators | Results differ between versions, such as the scale of `numeric ^ numeric`. |
| Conversions between instants and local times, if the source's rules for that zone differ from the node's or the zone comes from a column | Each server has its own time zone database. The rules of a zone are compared when a query first uses it. |
| Casts to a type that the source lacks | The source would fail. |
| Division and casts that can fail, inside an aggregate above a join | The source would evaluate them on rows that the join removes. |
| Conversions of dates and floats to or from text, if `DateStyle` is not ISO or `extra_float_digits` is below 1 | Sources run under portable settings. |
| XML and SQL/JSON syntax | The source may lack it. |
