# Whole-table queries against their roofline

## Problem
The eight whole-table forms took 2 to 6 times their roofline. `EXPLAIN ANALYZE` and async-profiler on all three schemas showed three
kinds of gap: plans, the time of a join after its last input, and work at the sources that the roofline leaves out.

All figures are from a machine at load 60 to 150, so changes were compared by CPU time where that was possible.

## Plans
| Fault | Before | After | Change |
|---|---|---|---|
| 64 partial groups were hashed to all nodes and gathered again | 50 to 90 ms more in three forms | | Less than 100 kB is not repartitioned. |
| A join was shipped to the sources for the sake of a partial aggregate that a later, large join made impossible | `durations` 2.0 to 3.2 s | 0.75 to 1.1 s | A join expects the partial step only if the other members are small. A shipped table beyond PostgreSQL's hash memory costs a spill. |
| A window over 240,000 rows ran at each one-core source | `partition_window` 0.9 to 1.5 s | 0.39 and 0.43 s | A window is priced by its number of keys, and a text key as three. |
| A join with 2 billion rows, estimated at 4 million, was spooled for a separate aggregate | Failed with 53100 | | A partial step that reduces strongly always runs in the join's stage, and `x % n` has `n` values. |

## The engine
Each change was switched off alone in one running node (logistics, scale 1, no WAN). User CPU of the engine's threads for one query, in
ms, two rounds:

| Switched off | `totals` | `distinct_counts` |
|---|---|---|
| Nothing | 415, 370 | 1,200, 1,065 |
| Consecutive integer keys in consecutive slots of a join table | 565, 520 | 1,415, 1,030 |
| Repeated text as dictionary codes | 485, 500 | 1,205, 1,225 |
| Skipping a full group table that few rows hit | 415, 305 | 1,405, 1,120 |

Before these changes, and with a redundant second equality in the join key, `totals` took 1,125 ms on five nodes.

| Change | Query | Before | After |
|---|---|---|---|
| UUIDs as two words, instead of 36 bytes of text and keys of six words | Healthcare `totals`, `partition_window`: engine CPU | 3,100, 2,345 ms | 770, 630 ms |
| Text is ranked by PostgreSQL only in rows that tie on the earlier keys, found with two Bloom filters | Manufacturing `window`: time after the last input | 5.3 s | 2.2 s |

The gain of skipping is within the noise. Building a pipeline's join tables concurrently was not timed alone.

## What failed
- **Packing rows into arrays at the source.** For 920,000 rows of a key and a `numeric`, a backend took 234 ms with plain binary rows,
  266 ms with `COPY`, 307 ms with `array_agg` and 413 ms with `string_agg` of the send functions.
- **Pausing a reader for 1 ms** when it has caught up with its server, instead of waking for each 8 KiB. Parking and reading are 40% of a
  gateway's samples, but its CPU was 615 to 925 ms without the pause and 470 to 1,005 ms with it. It was removed.
- **Earlier optimization of loops** (`-XX:Tier4MinInvocationThreshold=15`). The engine's CPU in a node's first large query was 910 ms
  against 790. The engine is a small part of a first run: the compilers took 5 s on five nodes, and the gateways three times their warm CPU.

## What remains
Logistics went from a geometric mean of 2.0 times the roofline, before the last changes to windows and concurrent builds, to 1.7. The
figures for manufacturing and healthcare precede the weight of text keys; one manufacturing window still ran at the sources, in 2.6 s. Trino
ran 35 minutes before the final logistics run, on the same queries and cores. It rounds intervals to milliseconds and prints booleans differently,
so its 7 to 12 s for two forms are not counted.

The roofline charges a source only for its share of the reference's scans: 76 to 103 ms for those 920,000 rows, against 144 to 253 ms to
send them. It also has no term for intermediate rows, although 600,000 rows of two random UUIDs are 20 MB, or 1.6 s on one link.
