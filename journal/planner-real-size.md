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

## The month join over 60 sources
It ran on one node after its first table (10.3 s predicted), although a trial had found a plan of 4.9 s. Printing each candidate's objective showed three causes.

| Cause | Change | Predicted, cumulative |
|---|---|---|
| The risk of an unseen loss, up to a round trip, was added up over 240 parallel flows: 14 s for the partitioned plan | The risks overlap, and end at one round trip | |
| Work was priced at half a second for each second, and 60 sources have 100 s of it | Its price is at most twice the plan's duration | |
| A trial had to gain 5% of an objective that was nearly all work | It must gain 5% of its own time | 3.8 s |

They were changed together. With the same changes, a dimension join over 30 sources went from 86 to 74 s, and a join of five sources from 83 to 76 s. All 22 templates of that fleet
are now predicted within 10% of their disks' time, except the month join, the export (35 s for 28), the two joins of 1.2 TB, and one day's join with an uncached dimension.

The first version gave a day's join over 60 sources 201 stages and 58 ms of planning, to save 80 ms. A stage now costs 0.5 ms in the objective, and trials get 800 stages for each second of the plan.

Two more defects showed in the rehearsal, which had 60 servers of 300,000 rows under five nodes and the simulated WAN, all on four cores:

- A range of keys and a range of dates on one table counted as independent, although both columns are in storage order: 43,000 rows for 1.4 million, and 45 for 45,000. The smaller range now lies within the larger.
- After one slow run, the next scan of 30 sources sent 8.8 million rows instead of their four groups. The statement with the aggregate had a measured time, and the one without it only its formula.
  An aggregate that keeps under 1% of its rows, and costs the source less than sending them, is no longer a choice.

That rehearsal shows plans and answers, but no times: each server's probes see the other 59 as load, so estimates of scans were off by up to 3.5 times either way.

## Estimates
Five sources of 1 GB on disks of 60 MB/s (`up --workload archive --scale 1 --disk-mb-s 60`), with new nodes, steady conditions and a busy host. The median error was 16% for 15 month queries, and 8% for six
scans and joins of whole tables. The first three month queries were 29 to 62% too low, and one later one was five times too high.

## The second run on 60 sources
Month queries took 5.4 s at the median and at most 18 s, and their estimates missed by 40%. The reports showed four causes. None of the changes has been measured on that fleet. On five sources with slow disks, the first left 28 of a day's 2,934 keys outside the range, instead of 2,932.

| Evidence | Cause | Change |
|---|---|---|
| A day's predicted range had 30 rows, and 1.3 million keys were sent after it: up to 7.4 s. A month's range was then estimated at 700 rows instead of 5.3 million. | PostgreSQL ignores `ORDER BY order_date` beside `order_date = d`, so the first and the last row were the same. The work model learned that for all ranges. | The equality is written as two inequalities |
| A scan of 176 million rows was estimated at 413 million | The surplus of lookups was partly assigned to their filter on the partition column | A filter that keeps every row is as certain as the table's size |
| Six races, all lost, of a range read against the same read | The disk was slow, and the gateway had already checked the plan | No such rival for a checked search that returns rows |
| A statement was cancelled after 0.7 s, and sent again 0.3 s later | Link estimates dip while transfers start | A change of shape that abandons work must still win after a tenth of the new plan's time, up to 1 s |

The rest seems to be the machines: a month's 620 MB often took 4 to 5 s at its source, and a scan of 19 GB 127 to 177 s. The 11 switches of one such query were all changes of a transfer's route.

## What remains
- One later export on the real sources kept the serial plan (12.7 s), for a reason that was not found. In another search the greedy choice was a full scan, and only a trial found the prediction.
