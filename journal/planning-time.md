# Planning time

## Problem
The planner on the algebra took 10 to 20 ms for a five-table lookup on a running node. The targets are a p99 of 5 ms for six tables
and 200 ms for 40.

## Method
One thread plans the same queries in turn, from analyzed algebra to predicted plan, over a synthetic catalog: four tables with ten
partitions each in five regions, and three unpartitioned tables. The figures are the thread's CPU time in the last third of a 10 to 14 s run, on
cores of their own in a busy machine. Each figure is one run, and runs of one build differed by up to 30%.

## Results
| Query | 1st plan | 20th | 100th | Median after 400 to 550 | p99 |
|---|---|---|---|---|---|
| Lookup, three tables | 490 | 5.8 | 3.8 | 1.8 | 2.3 |
| Lookup, six tables | 150 | 10.6 | 7.3 | 3.6 | 4.9 |
| Lookup, six tables with outer and anti joins | 120 | 10.0 | 9.2 | 4.2 | 5.7 |
| Top-N over three tables | 47 | 6.5 | 6.0 | 2.6 | 3.8 |

A later run with the profiler attached had a p99 of 6.3 and 8.3 ms for the two six-table queries. The target is therefore met only in part, and only
after hundreds of plans. The profile is flat: the rules take 15%, join planning 35%, emission 18% and the simulation 6%.

| Change | Gain alone |
|---|---|
| Print a statement once for sources with the same table, hash its bytes in bulk, and compute a fragment's common parts once | 5 to 12% of a lookup. The three were not timed apart. |
| List the columns of each join condition once for each join graph, and derive no equality from a class of two | 40 tables: 219 to 29 ms in a chain, 140 to 29 ms on one key |
| Remember whether a join is dependent | It was 21% of the profile of the large queries; not timed alone. |

A wrong guess: printing was expected to dominate, because a plan has a statement for each partition. It was 6%. Most of the 10 to 20 ms
is code that the JVM has not yet compiled, so the warm-up now plans seven forms of query over tables that share a key, up to 360 times
within the same 5 s of work. It used to stop at the first real query, so the first plan of each other form took 50 to 150 ms; it now
pauses instead, for up to 30 s. In a fresh JVM, the first plans of four other queries took this CPU time in ms, in one run each. It was not measured on a running node.

| Warm-up rounds that planned a query | Three tables | Six tables | Top-N | Correlated subqueries |
|---|---|---|---|---|
| 0 | 475 | 162 | 86 | 120 |
| 4 | 19 | 35 | 29 | 63 |
| 25 | 7 | 21 | 7 | 16 |

| Size | 25 | 100 |
|---|---|---|
| `UNION ALL` branches of two tables each | 10 ms | 35 ms |
| Chained `WITH` queries, each a semi join and a `DISTINCT` | 166 ms | 367 ms |

A chain is slow because each level estimates its input with and without key filters, until a limit on such estimates stops that.

## Chains of joins

That limit of 20,000 estimates applied to each plan, and a query with much work tries 16 more. A chain of 25 semi joins on one key over
large tables took 1.5 s on a running node of a busy machine.

- A member with more than five scans is now estimated under one set of key filters, not two, so a chain takes quadratic time.
- Trials end after 4,000 estimates for each second of predicted work.

Together they gave 169 ms; they were not timed apart. With 100 levels it is about 1 s before and after, because each level still estimates
the chain below it. A limit on the depth that a filter passes was rejected: ordinary chains of outer joins need all of it.

On the same node, six tables took 5.8 ms of CPU after 600 plans, and 25 levels whose keys change at each level took 14 ms.
