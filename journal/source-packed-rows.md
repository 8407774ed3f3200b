# Results from distant servers

## Problem

With all nodes in one region, the p99 slowdown was 16 to 25. The reports of the slowest queries showed 124 rows that took 3.9 s from a server that had worked 2 ms.
305 queries had sent 302 MB, against 60 MB in the regional layout: 7 Mbit/s on each link, which is more than a congested one carries. PostgreSQL's protocol
has no compression, and a `bigint` takes 19 bytes as a row.

## Packing

A read-only role has no compression function, but it can aggregate a result into arrays. Integers are sent as the XOR with their predecessor, timestamps and uuids in binary.

| Way to form batches | Outcome |
|---|---|
| One aggregate over the whole result | Rejected on paper: a wrong estimate meets the limit of 1 GB. |
| `string_agg(... ORDER BY n)` for each batch | Rejected on paper: it sorts the unpacked rows, into temporary files at the source. |
| Group by an `xid`, which can only be hashed | Chosen. Each batch sees its rows in order, also when the aggregation spills. |

The server holds the result until its end, so statements that are expected to return over 8 MB are packed only in chunks. Views, and columns of types that Java only moves, are not packed.
With packing forced on for every statement, 1,390 generated executions had no difference; with the hedge and the split by rows also forced, 1,976 more had none.

## Hedging short statements

After packing, the tail was lookups that waited 5 to 10 round trips for TCP's timeouts. A short statement that is 1.5 round trips old is sent again on an idle connection.

## Splitting by rows

At 1% loss a CUBIC connection carries about 17 kB in a round trip. Key lookups were already [split](source-splitting.md), but a date range ran on one connection. Each of n
parts now repeats the index read and returns the rows of one hash value, with n chosen to minimize `transfer / n + n * work`.

## Measurements

Logistics at scale 1, central layout, p99 slowdown.

| Set-up | Before | Packed | And hedged | And split by rows |
|---|---|---|---|---|
| BBR, 305 queries, 8 cores of a busy machine | 22.6 (302 MB) | 8.8 (216 MB) | 8.3 | |
| BBR, two seeds of 150 queries, alternately | 24.9, 15.7 | | 7.0, 8.2 | |
| CUBIC, one such seed | 43.7 | | 34.2 | |
| CUBIC, two seeds of 90 queries, side by side | | | 59.4, 108.2 | 37.9, 21.9 |

The builds also differ in the link filter and the work model, except in the last row. The hedge's gain at p99 is within the noise; p90 fell from 4.8 to 4.0.
Packing and hedging changed the sources' CPU time by under 2% with BBR, beside their background load; it rose 27% in the CUBIC run, which lasted longer. The cost of splitting by rows was not measured, nor its effect with BBR.

## Not built

- Limiting the receive windows of a region's connections, so that large results leave room for lookups. Java cannot clamp a window without also disabling its growth.
- Packing the keys that are sent to a server.
- More connections for a chunked scan on a lossy path. The CUBIC tail that remains is month results of megabytes.
