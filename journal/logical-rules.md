# The logical rules

## Problem
The old rewrites worked on SELECT blocks and matched single SQL patterns. A filter stopped at a full join or a set operation, only one
shape of correlated aggregate was unnested, and a chain of `WITH` queries that each used a column twice doubled the text at every step.

## Options
| Option | Verdict |
|---|---|
| Local rules applied until nothing changes, as in Trino and Calcite | Not built. Inference and pushdown undo each other, so termination needs care, and the time is hard to bound. |
| A fixed order of passes, each of which walks the tree once | Chosen. The order is in `Normalizer`. |
| Unnest every subquery by joining it with the distinct outer values (Neumann and Kemper) | Left to physical planning. That join is worth its round trip only for few outer values, which is a matter of cost. The rules do the cases that need no such join. |

At first every correlated `LIMIT`, and every `EXISTS` under `OR`, stayed a subquery. That works if one source can evaluate it. Over a join of
sources only the first table got the outer keys, and the benchmark fetched 2.5 million rows for 38 keys. Such subqueries now become a
rank or an aggregate for each key, through which keys reach every table. Over one table they stay, because the source can stop early.

Predicates move twice. The first pass copies only uncorrelated conditions, because a copy of `t.k = outer.k` on the null side of an outer
join cannot be pulled up again. The second pass, after decorrelation, copies all.

## Errors
A rule must not evaluate an expression for a row that PostgreSQL would not evaluate it for. Each node has one of three risks:
none, overflow, or invalid input (division, a cast of text, any unknown function).

| Movement | Allowed for |
|---|---|
| A condition moves to its scan, as in PostgreSQL | Any risk. `fallible_pushdown` turns this off for a second attempt. |
| A condition is copied, or passes `EXCEPT`, `INTERSECT` or `OFFSET 0` | No risk, also in the definitions of its variables |
| A subquery is decorrelated, so that it is evaluated for all keys | Overflow at most |

The check of definitions is needed because `x > 0` cannot fail, but becomes `t::int > 0` one operator lower.

A wrong guess: factoring `(k <> 0 AND 6 / k > 2) OR (id = 1 AND 6 / k > 2)` seemed to add an error, and was at first restricted. PostgreSQL
factors it too, and fails.

## Growth
| Source of growth | Bound |
|---|---|
| A projected value with several uses | Repeated only up to 40 nodes |
| A condition that passes many such projections | Stops at 200 nodes |
| A `WITH` query with several readers | Copied only if it is small after its own inlining; otherwise it gets the OR of its readers' filters, up to 200 nodes |
| A long parameter with many uses | Read from one common table beyond 4 MB in total |

## Time
The shortest warm time of all rules and of printing, in ms, on a busy machine:

| Query | Rules | Printing |
|---|---|---|
| Six tables, an outer join, `EXISTS` and `GROUP BY` | 0.08 | 0.01 |
| 40 and 160 tables on one key | 0.6, 7.8 | 0.1, 1.8 |
| 250 and 1,000 `UNION ALL` branches | 1.2 to 5.5, 25 to 33 | 0.4 to 0.9, 5 to 6 |
| 250 and 1,000 chained `WITH` queries with a filter and an expression | 12 to 24, 50 to 53 | 1 to 3, 5 to 6 |
| 250 and 1,000 chained `WITH` queries that each join the last one with itself | 13 to 30, 72 to 125 | 1 to 3, 9 to 11 |

The ranges are two runs. Joins are quadratic, because each join lists the columns below it.

No pass was timed alone. What each gains in rows fetched can be measured with `crosswind.disabled_rewrites`, and was not.
