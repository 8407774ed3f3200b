# Forwarding keys between gateways

## Problem

In the regional layout the slowest lookups were recursions: 1.1 to 1.3 s, all of it propagation. Each iteration was a stage at the coordinator,
so it cost a round trip to the farthest partition. The same detour followed a row goal's batch and any small join whose result supplied keys.
And every level of a chain of lookups waited for all partitions of the level before, although one key is in one of them.

## Options

| Option | Outcome |
|---|---|
| A statement runs once for each producer's keys, as they arrive | Not built. Its end still waits for the ends of all producers, and those for the level before, so the result comes no sooner. It needs a termination protocol that counts batches, and up to one statement for each pair of partitions. |
| One static stage for each path through the partitions | Not built: exponential in the depth. |
| Replicate small deterministic stages in each region that needs their keys | Chosen. A level costs one crossing instead of two. |
| Forward the first row of a unique key, and check behind it that there was no second | Chosen. The check runs beside the later levels, so its lag does not add up. It needs no new operation: the stages are `LIMIT 1`, `OFFSET 1` and a guard. |
| The same for the first partition that has rows | Not built. Children of one parent are often in two partitions, and each failure repeats the query. |

Both are one pass over the finished plan (`KeyForwarder`). The simulator sees the new stages, and lets a first row arrive with the median producer.

## Why the rows are exact

- A replica is deterministic and has the original's inputs, so it has the original's rows. A guard's replica checks the same condition.
- A top-N with replicas is ordered by all its columns, in the original too, so only identical rows tie. It gets none if a column can hold 1.0 and 1.00.
- Take the first guarded lookup, in plan order, that has two rows. All before it had at most one, so its keys were right, and its second row reaches the guard.
  The guard is the plan's last stage and waits for all its inputs, even if the result is empty.
- A stage may raise a data error on the rows of a part of its keys. The plan after a data error forwards no first row.
- Statistics only decide whether to try. Equal histogram bounds, or more values than their range holds, show a key that each partition numbers for itself.

## What failed

- A guard's replica that only passed its rows on would be wrong: incomplete keys can empty a statement, and an inner join with an empty input ends without waiting for the real guard.
- Five replicas of a failed guard counted as five failures, which multiplied a recursion's iterations by 1,024. They now count once.
- The check of a lookup without keys waited a hop for its empty streams. It now ends with the keys. A semi join did that at first, but took one of a node's few streaming permits for each level.

## Results

Five regions, undisturbed, on four busy cores. Each query ran once with `disabled_rewrites = 'key_forwarding'` and once without, with equal rows. Mean ms.

| Queries | What applies | Off | On |
|---|---|---|---|
| 20 recursions along a unique key, up to 5 deep, then a join | Both | 624 | 376 |
| 20 recursions to children | Replicas; the first row only of the start | 496 | 371 |
| 15 chains of five lookups from one uuid | First rows | 427 | 360 |
| The same in the central layout | First rows | 596 | 528 |
| 119 lookups and days of the logistics mix, before top-N had replicas | Both | 335 | 320 |

A recursion has twice the stages. Its estimate errs by 25 to 44% at the median, since its depth is unknown. That of a first-row lookup errs by 12 to 17%, since its partition is.

The benchmark ran at scale 0.5 and 12,000 queries an hour for 36 s, three fleets side by side on 32 cores, seed 53, 107 queries each. It compares `fda4b3c5` with `7ed77508`, which has other changes too.

| Schema | p50 ms | p99 slowdown | Slowest lookup | Mean propagation, ms | Estimate error, % | Source CPU s | Node CPU s |
|---|---|---|---|---|---|---|---|
| Logistics, with replicas | 341, 351 | 2.9, 3.0 | 4.7, 2.7 | 297, 280 | 3.0, 3.5 | 79, 78 | 35, 39 |
| Manufacturing | 352, 344 | 3.5, 3.0 | 3.5, 2.8 | 279, 264 | 3.5, 4.6 | 74, 74 | 36, 37 |
| Healthcare | 351, 336 | 4.7, 5.5 | 3.5, 2.8 | 285, 278 | 3.2, 3.6 | 76, 76 | 34, 34 |

On seeds 51 and 52 the host was contended, and only the new version ended within the script's timeout: p50 367 to 440 ms, p99 slowdown 2.8 to 2.9, 3.6 to 3.7 and 5.5 to 6.7, and an estimate error of 4 to 14%.

**The median did not move, and the goals of 280 ms and 2.0 are missed.** The guess that most lookups pass the coordinator was wrong: plain chains already ran from gateway to gateway.
A mean query is now 264 to 280 ms of propagation, 55 to 80 of transfer and congestion, 25 to 31 at sources and 27 to 32 on nodes. A list of keys has rows in the farthest partition,
and each further table is in another region, so only fewer levels can lower the median. The tail is now months of rows, on congested links or slowed sources.

Copies of small messages on a second route were not built. The exchange already sends them twice against loss, and the router already relays around a delayed link.
