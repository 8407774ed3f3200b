# An optimizer on a typed algebra

## Problem

The text planner split a query into SQL blocks and searched bit masks of semi-joins between them. Keys reached a table only through
the patterns that it knew. On the analyst benchmark its p99 slowdown was 61: a LIMIT over a join, keys from a function, a recursion or a
full join, and an OR across two tables each read whole tables. Join order was not searched.

## Options for the search

| Option | Outcome |
|---|---|
| A memo with transformation rules | Not built. A plan here is a graph in which one input's keys reduce several others at once, and its cost is a critical path. Neither has optimal substructure, and a group would need one entry for each set of key filters. |
| Reducers as bit masks over fragments, as before | Not built. The keys of a join's result, a page or an iteration are not the keys of any one fragment. |
| One recursive builder whose every choice goes through a `Chooser`, and an outer search that changes close choices | Chosen. |

Key filters travel down the tree, and datasets come back up. A dataset is a set of fragments into which further operators are fused until
someone else reads it. The same builder serves four purposes: the cheapest option of each decision gives the first plan; pinning one other
option gives a trial; pinning all gives the running plan with new estimates; and random options give the differential tests every valid
plan, with no test branch in the planners.

The first version ran the 54 lookup and day forms correctly at its first attempt. The differential generator then found one wrong answer
in it: a condition over three members was dropped when no two of them had a condition of their own.

## Row goals and recursion

Both need a loop, and a plan is a fixed graph.

| Option | Outcome |
|---|---|
| Partial plans: the coordinator waits for a batch, then plans the rest | Not built. A source's snapshot closes with its last stage, so the rest would open a new one and repeat the batch, possibly for ever. |
| Unrolled rounds that skip themselves when an earlier one sufficed | Not built. The news that a round is skipped has to cross the WAN once for each round. |
| A complete plan with a guard stage, which fails if the assumption did not hold | Chosen. Success costs no coordination. A failure plans again with 16 times the batch or 4 times the iterations, and correctness never depends on the coordinator. |

Any partition may hold the next key of a recursion. Through the coordinator an iteration cost a round trip to the farthest one (185 ms
in five regions), and `lookup.recursion` took 1.3 s. Keys now pass from the sources of one iteration straight to those of the next: 1.0 s,
against 3 ms on one PostgreSQL. It is still the slowest lookup form. A fixpoint inside each source would save the hops of chains that stay in
one partition; it was not built.

A larger batch is tried only if an index gives the batch's order. TPC-H query 18 otherwise scanned `orders` three times (2.0 s).

## What the first runs showed

Logistics schema, 1 million orders, 20 sources, five regions, one run of each form on a busy machine. Rows fetched are exact.

| Change | Form | Rows fetched before | After |
|---|---|---|---|
| A reduction's wait counts only beyond the arrival of the keys' own rows, and source work weighs 8 | `lookup.recursion` | 1,039,218 | 30 |
| The same, with selective members first | `lookup.totals`, `lookup.shared_cte`, `day.inner_join` | 50,065; 50,771; 50,583 | 84; 777; 685 |
| Keys from the earliest dataset that has them, also through outer and semi joins | `lookup.outer_join`, `lookup.in_subquery` | 533 and 491 ms | 398 and 298 ms |

The first two rows landed together, so their separate gains were not measured.

- **The weight of source work.** With 0.5, a table of 50,000 rows was fetched whole to save one hop of 100 ms, and an unreduced scan that
  started at once looked free beside keys that arrived after a second. With 8, the median slowdown of lookups rose from 1.29 to 1.47 in these
  runs, and 106,000 keys were looked up in sequence where parallel scans were predicted to be quicker. The final rule has no scale: a weight of
  0.5, and 60 ms of waiting for each halving of a statement's work. It was not timed alone.
- **A correlated join** reduced only the table with the correlation, and fetched the others whole: 3.6 million rows and 3.7 s for
  `day.exists`. The correlation is now lifted above the join, which then is an ordinary input with a key filter: 7,300 rows and 0.7 s.
- **An early aggregate with 200,000 groups** was priced as an in-memory hash table, and the keys were joined above it at the source: 10 to 13 s
  for the underestimated-rows case once its true row count was known. Groups beyond PostgreSQL's default memory now cost a spill, and no join is
  shipped above an unfiltered aggregate.
- **The access path** was chosen at the learned page prices, so a high miss rate turned a lookup of 700 keys into a scan. The source chooses
  its path with fixed costs, and so does the estimate now; only the chosen path is priced live.
- **A key filter on the partition column** removes no row when a constant has already selected them, so it was declined, and three freight
  templates waited for the farthest region again (118 to 245 ms). Its score now includes the expected wait for the selected partition.

- **Cheapest member first** fetched a dimension table before the chain of lookups had reached it, so no keys existed for it. A member that
  keeps its whole table reduces nothing and loses nothing by coming later, since planning order is not execution order.
- **Joining each member at once** made TPC-H query 7 join suppliers and customers through their nations (48,000 rows) and then the line
  items to that (an estimated 25 million). A join that multiplies its rows now waits for the other members.
- **Statistics by variable** were overwritten by alternatives that share variables: costing `l_orderkey = outer` left the column with one
  distinct value, and query 21 expected 200 groups where there were 120,000.
- **Decorrelated aggregates at one source** would aggregate the whole table, because PostgreSQL moves no join key below an aggregate. The
  statement is correlated again when the keys are few.
- **`x >= (SELECT max(x) ...) - interval`** at the default third of the table started scans of three other tables. One computed bound on a time now counts as selective (applied to every bound, the rule misjudged `l_receiptdate > l_commitdate` 100-fold): a wrong guess in that direction shows in the row count before any key is sent.

## TPC-H against 0.1.0, and a second set of analyst queries

Scale 0.2, five sources in five regions. Rows fetched are exact.

| Symptom | Cause | Change |
|---|---|---|
| Query 7 sent all 2,000 supplier keys to `lineitem`, expecting 1,833 rows of 366,000, and then switched | A rejected split of its OR had been estimated as a union over the join's own variables, which overwrote their statistics | Only the branches are estimated. The split then won by a factor of 2 and ran both scans twice, so it now needs 4. |
| Its two nations were 0.1 rows | The OR was counted at the join, and again in the filters derived from it | An OR is estimated among the rows that the scans kept |
| Query 18 scanned `orders` for a batch, failed its guard and started again | `HAVING sum(...) > 300` counted as a third of the groups; it keeps 9 of 300,000 | A count or sum has a Rayleigh distribution around the mean that the statistics give: 0.8%. That alone made the batch larger, and the query slower (2.5 s). A batch without an index is now limited to 1% of its table. |
| Query 22 computed a table's average once for each outer value | `substr(phone, 1, 2)` counted as unique, and under one outer row made the repeated scan look cheaper than one | Truncating functions have at most 200 values, and a domain join runs at least once |
| `= ANY (outer array)` and `unnest(outer array)` in a subquery, and a subquery whose value is another one's key: 1.2 million, 1.2 million and 146,000 rows | Keys came only from independent inputs | A repeatable correlated subtree is evaluated for all outer rows in a stage of its own, as a source of keys: 610, 610 and 194 rows |
| `row_number()`, `lag` or a running sum under LIMIT, or `rn BETWEEN 41 AND 60`: 300,000 to 330,000 rows | A row goal stopped at a window | The window's input gets a limit with ties: 100 to 1,437 rows |
| `JOIN s ON s.id = (SELECT ... LIMIT 1)`, nested scalar lookups and `= ANY ((SELECT array ...))`: 184,000 to 239,000 rows of logistics | A value with a subquery was no key | It becomes a column of the input that has its variables: 4 to 404 rows |
| `max` over a join: 307,000 rows; `DISTINCT ON` under LIMIT: 384,000 | No row goal | An extremum is the first row of an indexed order: 652 rows. `DISTINCT ON` takes whole groups: 135,000 rows, because the first customer had 990 orders and the guard failed once |
| `sum(quantity * price)` and `count(*) FILTER (WHERE dimension...)` fetched the fact table | An early aggregate needed all arguments in one member | Conditions and finite numeric factors of other members apply to the partial sums. Differences are left out, because a NULL in either term drops both. |
| Query 15 waited 100 ms for one key to spare reading 2,000 suppliers, after scanning 1.2 million rows | The wait for a halving ignored the rest of the query | Work below 2% of that behind the keys is not worth a wait |
| Six freight templates took 1.3 to 2.3 times as long as in 0.1.0, each waiting a WAN hop for keys to a table of 3,000 to 8,000 rows | The wait for a halving had no scale | It is at most three times the work of reading the table whole, which changes nothing from 20 ms of work on. Taking that work from the timeline mended one template only, because it counts TCP's ramp-up (42 ms for 115 kB). |
| TPC-DS 25 and 26 failed a guard, and took 2.3 and 2.7 times as long as in 0.1.0 | A batch was cut to half of its table even if more was expected to be needed | Such a batch is left to random plans |

Each figure is the median of three alternating runs on eight cores of their own, as a ratio to 0.1.0, except that TPC-DS ran once on shared cores
and before the last three changes above.

| Workload | Geometric mean: first pass, warm | Over 1.2 times when warm | Faster by 1.2 times |
|---|---|---|---|
| TPC-H 0.2, 22 queries | 0.89, 0.94 | None; query 18 is at 1.17, and query 16's first pass at 1.25 | 4 |
| Freight 0.3, 30 templates | 1.04, 1.04 | `customer_recent_orders`, 231 against 165 ms | 0 |
| TPC-DS 0.1, 100 statements | 0.91 | 20; keys from `date_dim` are underestimated about 40 times | 35 |

Of 108 queries, those that still fetch a whole table are sums of a difference of two tables or of a quotient, a key that is the
product of an outer column and a series, and an OR above a full join.
An early aggregate is also a near tie when its groups exceed the source's `work_mem`: for 100,000 groups of 2 million narrow rows, the
model often fetches the rows. That choice was not timed.

## Removed

Late fetch saved no time in its own measurements, and was not rebuilt; its rewrite name is accepted and does nothing. The gateway's exact
key filter is the broadcast join, and its Bloom filter is the track join's summary.
