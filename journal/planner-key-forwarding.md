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
