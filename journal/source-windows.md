# Packing with less CPU, and splitting by the measured window

## Problem

With all nodes in one region, the slowest queries joined a month of rows. A log of every statement showed that they were bound by the sources' CPU even on undisturbed links:
30,000 rows took the near source 15 to 40 ms, and a distant one 130 to 470 ms.

1. Up to eight [row parts](source-packed-rows.md#splitting-by-rows) each repeated the read, to avoid a slow start that a server with BBR does not have.
2. Each part was charged the whole statement's time, counted as long, and waited for a slot behind its siblings: 200 to 430 ms.
3. Numbering and grouping the rows took as long as encoding two columns.
4. A timestamp took 8 bytes, which was three quarters of many results.
5. The cost model knew nothing of packing, and counted the expansion of keys as network time.

Mean ms of 11 month queries of `logistics`, one at a time on one node, by the most row parts. Sources and node shared four cores of a busy machine; one run each.
Congested means that two links have 15 Mbit/s, 0.5% loss and 25% more delay.

| Row parts | BBR | BBR, congested | CUBIC | CUBIC, congested |
|---|---|---|---|---|
| 8, each charged in full | 949 | 1,217 | | |
| 8 | 812 | 1,265 | 1,152 | 1,541 |
| 3 | 743 | 1,395 | 1,180 | 1,560 |
| 1 | 726 | 1,252 | 936 | 2,390 |

No fixed number is right.

## Parts

| Way to tell the servers apart | Verdict |
|---|---|
| The pacing of a probe's padding | Rejected on paper: CUBIC under the `fq` scheduler paces too, and still restarts slow start. |
| **The window that results have shown** | Chosen. The link model already had it, but from estimated bytes and parts. |

A sample is now the bytes and the time of a statement's median connection. A result that arrives without a further round trip only raises the window. Once the window exceeds the initial one, a part may have twice its size, so that it can grow.
Beside many statements a result says nothing about the bandwidth, but still about the window; without that, eight parts hid the evidence against themselves.

Keys are now divided by ranges and not by hash, so that a part's keys stay dense and its pages its own.

## Batches

For 30,000 rows whose read takes 20 ms; medians in ms, on a busy machine:

| Way to form batches | Added time | Verdict |
|---|---|---|
| Two window functions and a hash aggregate | 29 | Kept for large, wide or unknown results, now with one window function |
| One window function | 23 | |
| Group by `clock_timestamp()` | 10 | Rejected: a read that waits for its disk gets a batch for each row. |
| **One aggregate, under a `LIMIT`** | About 4 | Chosen for up to 400,000 values of up to 256 bytes |

A single batch that overflows returns no row, and the statement runs again in batches. The gateway remembers that for the same tables and column types for 10 minutes. A volatile statement never tries it.

## Encodings

| Column | Before | After |
|---|---|---|
| 30,000 ascending timestamps in whole seconds | 251 kB | 50 kB as differences, for about 15 ms more |
| 30,000 texts with 8 values | 61 ms | 48 ms with plain codes instead of their XOR (a prototype) |
| Testing that 50,000 texts end in digits | 42 ms | 12 ms with `rtrim` on bytes |

Joining numbered texts into one string and checking that as a whole took 46 ms against 95, and was not built: it cannot code some values and leave others.

## Result

| The same 11 queries | BBR | BBR, congested | CUBIC | CUBIC, congested |
|---|---|---|---|---|
| Before (for CUBIC, with the parts already charged their share) | 949 | 1,217 | 1,152 | 1,541 |
| Batches, encodings, key ranges and the cost of packing | 756 | 1,064 | 845 | 1,242 |
| And the measured window | 701 | 932 | 832 | 1,210 |
| And [dense keys](source-dense-keys.md) | 639 | 888 | | |

The changes of the second row were not timed apart.

### The main job

Central layout on a 32-core machine: scale 0.5, 5 sources, 12,000 queries an hour for 60 s, shifting conditions, seeds 61 to 63, with 189 to 213 queries a run. `28473069` ran alternately with a build that has these changes,
dense keys, and unrelated ones. No answer was wrong. On seed 61 the host was contended, and five times as much for the later build.

| Workload | Build | p50 ms | p99 slowdown | Median month query, ms | Median estimate error, % | Source CPU s, with the background load |
|---|---|---|---|---|---|---|
| Logistics, BBR | Before | 542, 468, 474 | 6.5, 6.5, 5.4 | 1,002, 1,407, 791 | 8.3, 4.9, 6.8 | 147, 67, 66 |
| | After | 619, 430, 452 | 6.5, 4.5, 4.8 | 1,010, 866, 675 | 10.6, 2.5, 4.2 | 137, 59, 62 |
| Logistics, CUBIC | Before | 554, 465, 476 | 8.9, 7.4, 5.5 | 1,081, 1,528, 823 | 13.7, 4.2, 4.2 | 150, 74, 69 |
| | After | 600, 455, 469 | 6.6, 7.5, 7.9 | 1,136, 1,623, 997 | 10.6, 3.8, 4.0 | 139, 67, 69 |
| Manufacturing, BBR | Before | 832, 549, 582 | 240 (four refusals), 65 (one), 11.2 | 3,550, 2,498, 2,661 | 34.5, 14.6, 14.9 | 180, 88, 90 |
| | After | 738, 475, 496 | 10.9, 11.3, 8.3 | 1,745, 1,038, 1,389 | 20.6, 4.8, 5.3 | 160, 75, 79 |

**With CUBIC there was no gain, and whole tables became slower:** the slowest took 12.1 and 9.3 s, against 5.3 and 4.4 s. The likely cause is that a busy CUBIC connection shows a large window, which the next loss takes away,
and that scans then had one or two parts. Page parts therefore ignore the measured window again, and no other part counts on more than 128 kB. That correction is not in the table, and its own effect is within the noise of the only check: four whole-table queries under CUBIC on congested links, on a very busy machine, took together 38.1 and 41.0 s
at `28473069`, 34.3 and 24.5 s without the correction, and 29.7 and 26.7 s with it. That check did not reproduce the loss either, so its cause is unconfirmed.

A second check ran three of those queries alternately on a single node under CUBIC, one at a time, with five sources at scale 0.5 on four cores of a busy machine. It did not reproduce the loss either. The figures are their summed seconds in three runs, with equal answers:

| Conditions | `28473069` | With the correction |
|---|---|---|
| Undisturbed (0.3.0: 8.7, 8.7, 13.1) | 8.9, 7.5, 8.3 | 7.2, 8.0, 5.8 |
| Congested | 26.4, 20.8, 27.2 | 25.0, 28.2, 22.5 |
| One source slowed fourfold | 19.0, 12.5, 11.2 | 7.5, 7.1, 6.3 |

The main job itself, with its concurrent queries, has not been repeated.

The goals are 400 ms and 4.5 with BBR, and 420 ms and 7 with CUBIC. They are missed. The slowest queries are now mostly whole tables, which a loaded one-core source must pack.

## What bounds the median

Undisturbed and warm, the median of 222 queries was 400 ms, with 12 ms of planning. A small statement takes its round trip and 4 to 10 ms, snapshot and checks included, and the median query has two dependent levels at the farthest source.
Only fewer levels can lower it. Asking each source at once for the rows that match its own keys would save 60 ms a level with one source in each region, and nothing with several; it was not built.

Receive windows for each region, and a second route from a source, were not built either. The remaining outliers of single statements are one to two round trips long, with BBR even without loss, which a hedge cannot shorten.
