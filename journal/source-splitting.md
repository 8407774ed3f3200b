# Splitting key lookups over connections

## Problem
In the central layout, results cross the WAN on the source's own TCP stack, usually CUBIC. After idle
time it restarts from ten segments, about 14 kB, and doubles each round trip. EXPLAIN ANALYZE of a
freight report showed a lookup of 8,000 keys that returned 2,300 rows from 180 ms away. It took
1,105 ms, of which the source worked 26 ms: three round trips for the keys and three for the rows.

## Options
| Option | Verdict |
|---|---|
| BBR on the gateway's socket | Helps only the keys, and each of 17 connections to every server would need its own warm-up traffic. Not built. |
| Keep the source's window open with filler | Costs as many bytes as it saves time for. Not built. |
| Run the statement k times with `hash(row) % k = i` | Works for any result, at k times the source's CPU. Not built. |
| **Partition the key array by hash, and run the parts on idle connections** | Chosen. It divides both directions, and with an index the work stays about the same. Each flow also recovers from loss on its own. |

The optimizer marks an input as splittable (`KeySplitting`), and the gateway decides, because only it
knows the real number of keys and the idle connections. It uses at most half of those, so a burst
turns splitting off.

## Measurements
The template `segment_profitability_report`, end to end, with 10 sources at scale 0.2, the central
layout, the packet-level WAN and CUBIC. Splitting was switched on and off between alternate runs of one
cluster, on three cores of a shared machine. Times are in ms.

| Loss | Whole | Split |
|---|---|---|
| 0% | 2024, 1884, 1829, 1855, 1849 | 1057, 1144, 1063, 1044, 970 |
| 1% | 3072, 3133, 3353, 2821, 3676 | 1156, 1102, 1426, 1123, 1142 |

The first version required the keys to be under 10% of the table's rows, and so missed this very
lookup, at about 23%. The limit is now 30%.

Results without a key filter, and statements with LIMIT or an aggregate over other columns, are not
split and still pay for slow start.

## A wrong attribution, found on the way
The server's time was the difference of two clock readings around the statement, which included the
upload of the keys: 198 ms for a statement that needed 35. Samples of the wait event were meant to
correct that, but one or two samples gave either all of it or 0.0 ms. A named portal's `creation_time`
in `pg_cursors` is set after the whole Bind message has arrived, which excludes the upload exactly.
Samples now cover only blocked writes.
