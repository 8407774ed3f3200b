# Joins that fan out

## Problem

Four or five tables joined on composite text keys that are unique on neither side, with `DISTINCT` or `count(DISTINCT)` on top, had a p99 slowdown of 7.5 to 26 on a schema that we cannot see.
The testbed's `packages` workload has that shape: seven tables, Zipf keys, correlated key columns and 14 templates. Its plans showed two causes.

1. **A composite key was filtered by one column.** Reductions were chosen one column at a time, and a second column had to halve the rows by itself. Of `(ecosystem, package)`, all five ecosystems
   occur among the keys, so it never did. The source then read its whole table, because the index starts with the other column, and returned five to ten times too many rows.
2. **Duplicates passed through every join.** Only one member of a join could be grouped early, and only if the estimates promised to halve it.

## Composite keys

`CompositeKey` is one reduction with all equalities from one source, sent as tuples once their values have over 100 combinations. A partition column keeps its own array.
The table's tuples are estimated as the geometric mean of the bounds that statistics give: the values of one column, and the rows or combinations. The tuple has its own learned correction.

## Duplicates

`Demand.distinctColumns` says that the consumer reads only some columns and ignores duplicates. It starts at an aggregate whose calls are all `DISTINCT`, `min`, `max` or Boolean,
and passes filters, projections and joins of any kind, unless they have a volatile call or a subquery. Any other operator ends it.

- A member, a join's input and a join's result are grouped by the columns that are read later. Each of those must have a type whose equal values are identical, which excludes `numeric` without a scale and floats.
- An input with no such column becomes the right side of a semi join. A later equality on one of its keys uses the other input's key instead.
- Each step is optional, so random plans and plan switches cover both forms. A plan with passes has none, since a pass cannot repeat an aggregate.

`cases/duplicates.sql`, `FanOutPlanTest` and `differential --generator fan_out` test both sides of the conditions.
