# Fewer bytes between a gateway and a distant server

## Problem

With all nodes in one region, 320 queries of `logistics` uploaded 48 MB of keys and received 105 MB of rows. With CUBIC, one month query uploaded 63 MB, held the connections of a
server for 20 s, and lookups waited 17 s behind it. A log of every statement, with its bytes and its expected bytes, showed five causes:

1. A key took 12 bytes as text, for every partition.
2. A statement that was [split by rows](source-packed-rows.md#splitting-by-rows) sent all its keys again with each part: 6 times 718 kB.
3. A [predicted key range](planner-key-range-prediction.md) ignored a bound such as `date - interval`, and so began at the table's first row. The range of a union's keys was taken to be that
   of its largest input. Such statements returned 5 to 70 times their estimate. This was no transport problem at all.
4. Results still took 3 to 5 bytes for a key, and every letter of repeated text.
5. Lookups waited for slots that belonged to statements whose work was done.

## Keys

The source's planner must see the keys as a constant: only then does it hash them, estimate from them and prune partitions by them.

| Option | Verdict |
|---|---|
| Rewrite `= ANY ($1)` to a bitmap test or a subquery | A prototype had the gain. It changes the source's plan, hides the number of keys, and covers only that one predicate. |
| Expand into a setting, and read `current_setting(...)::bigint[]` | Rejected on paper: a stable expression is parsed again for each row, and never hashed. |
| An immutable expression that PostgreSQL folds | Rejected on paper: without a subquery it cannot add up gaps, which leaves about 4 bytes a key. |
| **Expand into a setting, prepare the unchanged statement, and `EXECUTE` it with that setting as an argument** | Chosen. `EXECUTE` evaluates its arguments once, and a custom plan gets them as constants. All of it is in the same round trip. |

`EXECUTE` holds its result until the end, as packing does, so both stop at an expected 32 MB. Statements that read views send their keys as text. So do those behind a pooler,
because PgBouncer can rename prepared statements from version 1.21 on.

An integer is treated as text that ends in digits, so `WO-2026-000123` packs as well as `89999598154`, and signs, leading zeros and NULL need no case of their own. The prototype used UTF-8 as a
variable-length integer, which works only in UTF-8 databases. Decimal digits at two a byte are within half a byte of that, and `encode(..., 'hex')` reads them in any encoding.

| Keys | Bytes each, before | After |
|---|---|---|
| Integers or numbered text, at least one in 8 of their range | 12 to 14 | 0.13 to 1, as a bitmap |
| The same, one in 15 | 12 to 14 | 1.5 |
| uuids | 37 | 16 |

Expanding costs the source about 0.8 µs a key. It is counted as network time, because it precedes the statement's portal.

## Results

For 100,000 values, on a busy machine:

| Column | Arrays: kB, CPU ms | Now |
|---|---|---|
| Nearly sorted `bigint` | 463, 59 | 231, 61 |
| Text with 8 values | 629, 69 | 101, 92 |
| Unique text | 3,301, 92 | 3,301, 88 |
| `numeric(6, 2)` | 689, 69 | 345, 70 |

**Wrong guess:** that the encodings dominate the CPU. Numbering the rows and grouping them into batches takes 35 of the 45 ms of an empty encoding. Each batch is therefore
aggregated into plain arrays first, and encoded from those, which is cheaper than `lag` and lets a batch choose its own dictionary. Types that Java only moves are packed as their output text;
one enum column used to leave a whole result unpacked.

A result of several batches waited one round trip for the [early table check](bugs/bug-sources-8.md). A packed result is complete at the server by then, so it now spools its batches until
the early or the final check arrives.

## Connections

- A scan with a large result is read in up to 8 page ranges, within its `maxChunkCount`. The read of a predicted range is split by rows, like any other range.
- Splitting by rows counts the repeated upload.
- Two statements that split at the same moment each took half of the free connections, which was all of them. Parts are now reserved.
- A statement that the monitor last saw waiting for its path holds up no short statement. Exempting all short statements on distant servers, as the prototype did, would have let one user's
  underestimated statements fill a one-core server.

## Measurements

Logistics at scale 0.5, 5 sources, 12,000 queries an hour, seeds 51 and 52: 320 queries in each run. Sources, nodes and compilers shared four cores, so only the bytes are reliable.

| Build | TCP | Keys up, MB | Rows down, MB | p50 ms | p90, p99 and largest slowdown | Whole tables, p50 s |
|---|---|---|---|---|---|---|
| Before | BBR | 48.0 | 105.2 | 517 | 4.7, 10.7, 27 | 2.5 |
| Before, again | BBR | 35.7 | 109.4 | 504 | 4.5, 12.3, 26 | 2.0 |
| Ranges, packing, repeated uploads | BBR | 6.1 | 45.9 | 569 | 4.8, 8.8, 14 | 2.7 |
| All | BBR | 5.5 | 59.7 | 546 | 3.9, 8.7, 9.8 | 3.4 |
| Before | CUBIC | 100.0 | 136.8 | 625 | 44, 240 (five refusals) | 5.2 |
| All but bitmaps and the split of predicted ranges | CUBIC | 5.1 | 62.0 | 530 | 4.2, 13.8, 23 | 3.2 |
| All | CUBIC | 5.0 | 62.6 | 510 | 4.0, 9.1, 17 | 2.8 |

The goals of 400 ms and 4.5 (BBR), and 420 ms and 7 (CUBIC), are missed. The median query is two or three dependent levels, each within a few milliseconds of its round trip, and no packing
shortens that. The tail is now mostly the time of loaded one-core servers, in which every row part repeats its read, and packing takes three times the CPU of plain rows. With BBR, the eight
whole-table queries became slower; whether that holds with dedicated cores is not known. The sources' CPU time, with their background load, was 154 to 156 s before and 145 s after.

The rows "All" also contain unrelated changes. The changes of one row were not timed apart. With packing forced on for every statement, 3,442 generated executions had no wrong answer.

One of them failed to plan. The fix of the predicted range had accepted every bound without a variable, which includes an element of the statement's own input, and copied it to a statement without inputs.

## Not built

- **A budget of receive windows for each region.** `TCP_WINDOW_CLAMP` must be set again before each read, and `java.net.Socket` does not expose its descriptor, so it needs another transport.
  On a bare link it halved the latency of lookups beside a transfer with BBR, and gained nothing with CUBIC.
- BBR for uploads, for the same reason.
- Packing results over 32 MB that have no page ranges, and the results of views.
