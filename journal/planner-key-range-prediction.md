# Reading a key range before its keys are known

## Problem
A join of one month of orders with their invoices, on 20 GB sources, read the orders for 3.5 s and then the invoices in the range of
their IDs for 3.2 s. Each read was bound by its own disk, and the second disk was idle during the first.

## Options
| Option | Verdict |
|---|---|
| `min` and `max` of the key in a statement of their own | Not built. It reads the same pages as the scan. |
| Send a range for each chunk of the scan | Not built. A stage's inputs are complete before it takes a slot at a source, which is what rules out deadlocks. |
| Map the filter's quantiles to the key's histogram | Not built. Statistics are oldest for the newest rows, which are read most. |
| **Read the keys of the filter's first and last row through its index** | Chosen. It takes two index descents at each source. |

The prediction decides only time. One statement reads the predicted ranges at once. An anti-join beside the scan finds the keys outside
them, and a second statement looks those up. The predicted range lies within the true one, and the missed keys are among all keys, so a
bad prediction costs at most the two earlier plans together.

## What failed
The first version required a correlation of 0.99, and one range for all partitions. Tables that are loaded by parallel workers are
sorted only piece by piece, and had 0.90 in both columns, although the ID still follows the date exactly. The plan now uses the threshold
of the range plan itself, and one range for each partition.

## Measurements
`archive` at 0.4 GB a source, with disks of 8 MB/s and 32 MB of memory, on a busy machine; one run for each month.

| Plan | Seconds | Keys outside the prediction |
|---|---|---|
| Scan, then range | 18.6, over 20, 16.1 | |
| Predicted range | 11.2, of which the scan took 10.0 | 69 of 58,680 |

On separate machines with 20 GB sources, the query went from 7.1 and 8.3 s to 4.0, 4.1, 2.8 and 2.9 s. One source's 600 MB take 2.4 s on
its disk.
