# Plans for sources of 20 GB and more

## Problem
The first run over 60 sources of 20 GB gave no wrong answer, but month queries took up to 228 s where the disks allow 2.4, an export's first row
came after 61 of 78 s, and a join read 184 GB before it failed for lack of spill space. Each cause was reproduced on one machine, in two ways:

- `LargeFleet` states the statistics of that fleet, and of one with ten times its rows, for plan tests. Its figures below are predictions.
- Five real sources of 3 million rows (1.3 GB) with disks of 80 MB/s, or 60 of 150,000 rows, under three nodes. All shared four cores of a busy machine.

## Changes, and what each gains alone
| Cause | Change | Before | After |
|---|---|---|---|
| Only other full scans counted as the work that a chunk repeats | Index reads count too, unless the divided scan's own rows drive them | Up to 1,405 chunks, each with a month of orders | One statement |
| A chunk that took too long was made smaller, whatever the time was spent on | Chunks grow if half of the pages took over 80% of the time | 816 chunks of 0.7 s in `ScanCursorTest`'s model | Under 10 |
| PostgreSQL adds up the selectivities of an OR of ranges | A stage at each gateway merges overlapping ranges | 189,809 pages at 30 real sources | 10,262 |
| The range prediction took the partition column, whose correlation is 1, for the order of the rows | It prefers an indexed column with many values, looks through joins, and expects few misses in a sorted table | Predicted month join 5.2 s, export 62.7 | 2.8 and 35.2 |
| Estimates added a range read's CPU time to its I/O | Sequential pages overlap the CPU, as a scan's do | A year's read: 41.3 s, measured 28 | 28.4 |
| A hash join waits for one whole input | `StreamingJoin`, and no key summary in such a plan | Real export, one run: 14.6 s, its join starting at 14.3 | First row after 1.9 of 6.5 s, with the range prediction |
| A dimension's rows were charged once, not for each chunk | Each chunk is charged; chunks too large to share a pass count as undivided | | |
| Equal partitions on unequal nodes | Up to four partitions for a node, by its measured speed | The join on the one node with 8 cores, predicted 56 s | On five nodes, 41 s |
| A trial had to gain 5% of an objective that was mostly the sources' work | Stages that both plans have are left out of the 5% | A join stayed on one node | |
| Local sources shared one simulated pipe, at the rate measured for one of them | Each has its own | Predicted text-key join 334 s | 135 |

The last line is probably why a join of 325 s was estimated at 1,449: twelve sources' 6.6 GB at the 4.6 MB/s that one of them had delivered take
about that long. That was not measured again.

## Merging ranges
| Option | Verdict |
|---|---|
| Add the envelope of all ranges as one more conjunct | Not built. It fails for two distant clusters of overlapping ranges. |
| Clip each range at the end of its predecessor | Not built. The sum is right, but an OR is still a bitmap scan, priced as random reads. |
| **Two windows and a group over the ranges** | Chosen. Unused subscripts are NULL, and PostgreSQL drops them when it plans. Running at each gateway adds no round trip. |

## Streaming a join
A symmetric hash join would need a second join operator with its own spilling, and twice the memory. Rounds over prefixes of the input spools reuse
`HashJoin`, at about three times its work. A trial round discards its rows, and unaligned inputs are then joined in the ordinary way. The price is
that of any streamed result: after the first megabyte has left, a lost node or snapshot is an error for a SQL client, and the plan's shape is fixed.

## Spill space
Each node publishes what one user can hold. Plans pay for each expected byte beyond 70% of that. A linear penalty was wrong: when all nodes overflow,
the least total excess comes from sending everything to one node. It now grows with the square.

Refusing by the estimate was rejected, because a column of repeated text compresses a hundred times and a filter may keep nothing. `SpaceCheck` (last tested in ae3aa9ae) tried
lower bounds: rows only for plain scans that keep most of a table, and bytes from compressing the histogram's values. It is removed, because those are no bounds.
File paths whose adjacent rows share a directory look random in a histogram. It refused a join of a million such paths as needing "at least 26 MB",
and that join runs within a limit of 17 MB. No column statistic shows such runs, so an early refusal needs the measured size of the first chunks. Queries fail late, as before.

Backpressure on a scan was not built. A spool keeps its rows until the query ends, so that a retry or a switch can read them again; pausing the writer
would free nothing. Both backpressure and passes over the sources need stages that give up their rows once they are consumed.

## Isolation after the loss of a node
A killed process and one that exits on `OutOfMemoryError` look alike to its peers. Heap figures in heartbeats were rejected: the full collections before
the error stop the sender too. Waiting for a second loss would cost a three-node cluster its quorum. A stage is now isolated only if the lost node had
an operator of that query whose state grows with its input.

That still isolated every partitioned join after every kill. A node now reports at once when its old generation passes two thirds of the heap, which precedes those collections, and a
first loss isolates only after such a report. A heap that goes from below that mark to exhaustion between two collections gives no report; it costs a second node, after which stages are isolated anyway.

## Wrong guesses
- Scans seemed to stop sharing through `ScanGroup.detachSlowScans`. But 22 chunks of a 20 GB table are too large for a group, so that scan never joined one.
- Overlapping CPU with index reads hid the CPU of a million keys from the plan choice, and an export took 29 s. That time still counts as work.

## What remains
- A month join over all 60 sources is a tie between the predicted range and the serial plan (scores 61.9 and 61.4), and the objective then prefers one node (10.7 s predicted) to partitions (5.8 s).
  The prices that are summed over each transfer are the suspect; they were not examined.
- One later export on the real sources kept the serial plan (12.7 s), for a reason that was not found. In another search the greedy choice was a full scan, and only a trial found the prediction.
