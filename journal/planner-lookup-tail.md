# The median and the tail of the regional layout

## Method

200 to 440 generated queries ran on five nodes and five sources that shared five cores, and each report's critical path was followed. Propagation is computed from the path, so it does not depend on the machine's load.

## The median

Logistics on undisturbed links: 336 ms, of which 272 are propagation, 14 analysis and planning, 7 execution, and 39 the rest.

| Propagation, ms | Queries | Typical path |
|---|---|---|
| Up to 212 | 18% | One partitioned table, and perhaps one other |
| 240 | 26% | Two partitioned tables: to the farthest region, to the second farthest, and back |
| 272 | 32% | Three tables in three regions |
| 298 to 420 | 24% | Three or four levels |

The rest is about 10 ms for each level: a round trip of 3 ms to the source, and the catalog checks around two or three statements on its one core. A site with a single statement has 5 ms.
**A median of 280 ms is out of reach for these plans**: each level needs values that only the level before has.

| Idea | Why it was not built |
|---|---|
| Guess that children are in their parent's partition | The check must reach every partition with every key, which is the same 240 ms. |
| Look up each producer's keys as they arrive | A list of keys has rows in the farthest partition, so the longest path stays. |
| Overlap the commit, snapshots and proofs with execution | They already overlap. The last stage ends 0.2 ms before the answer at the median. |
| Do not wait for a skipped source | Exactness needs [one round trip](catalog-proof-batches.md) to it. |

## The tail

Wrong guess: that the slowest lookups needed a new way to forward keys. Most had a bad plan, and their megabytes also delayed other queries on congested links.
Manufacturing, undisturbed, one run each:

| Cause | Change | Before | After |
|---|---|---|---|
| `FULL JOIN ... USING (k) WHERE k = 'x'` scanned both tables if `k` is a `varchar`, because the merged column is cast | The filter is copied below the cast | 615 to 899 ms | 212 to 266 ms |
| `t >= (SELECT max(t) ...) - interval '1 hour'` was estimated at a third of its table | The subquery is the range's other end | 150,000 rows expected, and other tables scanned | Lookups |
| The range between the extremes of several rows was estimated as the sum of their ranges | It is their expected span, so each range is looked up | 2,022 and 1,992 ms | 564 and 588 ms |
| Keys waited for the second input of an `EXCEPT` or `INTERSECT` | They may come from the first | 438 ms of propagation | 392 ms |
| The branches of a `UNION ALL` supplied keys through the coordinator | Each branch is [replicated](planner-key-forwarding.md) | A detour of 50 to 90 ms | None |
| The first query that might use a time zone waited for the digest of one node after another | The warm-up requests them | 466 to 760 ms of planning | 63 ms |

A statement waited 60 ms for each halving of its work even if it already had keys, so up to 150 ms to save 17. Beyond the earliest keys, it now waits at most three times the work that it saves.
That showed no gain by itself: the mean propagation stayed at 271 to 273 ms, and the chains of text keys that prompted it save enough work to remain.

With shifting links, 436 queries had a p99 slowdown of 3.6 before, and 2.9 with the first three changes and [backup routes](exchange-backup-routes.md). The first run had busier cores.
What remains is chains with 410 to 490 ms of propagation, on links with up to half as much delay again. In healthcare it is months, which send 3 to 8 MB of uuid keys that do not compress.

## Against the earlier build

`28473069` and `4b811e01`, which has other changes too, ran alternately on logistics at scale 0.5: the same 276 queries without whole tables, under three traces of shifting links. Sources were **not slowed**, and the five cores were on a busy machine.
All six runs returned equal rows.

| | p50 ms | p99 slowdown | Median estimate error, % | Mean time at sources, ms |
|---|---|---|---|---|
| `28473069` | 360, 361, 352 | 2.6, 6.2, 2.4 | 4.1, 4.6, 4.1 | 63, 161, 68 |
| `4b811e01` | 350, 359, 352 | 2.1, 2.2, 2.2 | 3.2, 5.1, 3.2 | 38, 41, 41 |

The 6.2 came with more than twice the time at sources, and may be the machine's load. The goals of 280 ms and 2.0 are missed.
