# Range partitions and hot keys

## Problem
Stages were divided by hash only. A sort, a window without `PARTITION BY` and `count(DISTINCT x)` in few groups each ran in one
stage, and the window on one core. A join sent all rows of a frequent key to one node.

## Boundaries of ranges
| Option | Verdict |
|---|---|
| Histograms of the sources | Not built. They describe stored columns before any filter or join, and most sort keys are neither. |
| The first rows of each producer | Not built. A table that is stored in the order of the key yields only its lowest values. |
| A filter stage for each pair of node and range | Not built. It takes 100 stages for 5 nodes and 20 ranges, each reading all of its node's rows. |
| **An evenly spaced sample of the complete input, and a stage that appends each row's range index** | Chosen. It costs one hop for the samples. Each sampled row carries its weight, so nodes with unequal shares do not skew the ranges. |

Every assigning stage sorts the same sample, so no stage has to publish the boundaries. The index is an ordinary column, which any
consumer can partition or group by, also in the private PostgreSQL. Ranges use the leading sort keys that Java can order.

## Windows
A window over ranges needs no new operator. Its calls are split like partial aggregates: the window runs within each range, an aggregate
computes each range's totals, a window over those few rows gives what the earlier ranges contribute, and a join adds that. With the
range as a partition key, the existing operator uses all cores and spills. Without an order, only the aggregate and the join remain.

`lag`, `lead`, `dense_rank` and sliding frames would need rows of the neighboring range, and are not split. Neither are float sums,
whose value depends on the order of addition.

The cost model gave every Java stage eight cores, so the split never looked cheaper. A window is now charged for the cores that its
few partitions leave idle. A rank and a running sum over 2.4 million rows, on one node of 8 cores, ended 0.5 to 0.6 s after their scans
with ranges, of which sampling and assigning took 0.05 to 0.1 s. The plan without ranges took 4.2 s, but on a busier machine.

**A wrong answer.** The rows and their totals share the variable of the range. When both ended up in one stage and that stage ran in
the private PostgreSQL, the SQL printer bound both uses to one input, and the join returned each row 128 times. Java resolves variables
by input, so the tests passed; the fault checker found it with random plans, after a forced restart in PostgreSQL. The totals now have a
stage of their own.

## Hot keys
| Option | Verdict |
|---|---|
| Detect them at run time | Not built. Both inputs must agree on the keys before either sends a row, which costs a round trip for every partitioned join. |
| Spread their rows round-robin | Not built. After a takeover, a repeated transfer could divide the rows differently than one that a finished stage has read. |
| Spread them by a hash of the whole row | Not built. `count(*)` over a join projects only the key, so all its rows are equal. |
| **Take the keys from statistics, and spread rows by their position in the producer's batch** | Chosen. It is repeatable, and wrong statistics cost only time. NULL keys are spread too. |

Partial aggregates already split a hot group. `count(DISTINCT x)` is instead partitioned by `x`, and the counts are added. Neither split, nor a sort
in ranges, has been timed.

## Percentiles
Grouped percentiles are partitioned by hash. Within a group, a sample gives two bounds around the position, and only the rows between
them, about 6%, are sorted. One group still lies on one node: narrowing it down across nodes takes two more round trips, 360 ms in five
regions, to save the 50 ms in which a million values cross the links.

## Partitions looked five times too expensive
The simulator, admission and the report of route changes each charged a partition with its producer's whole output. A join of 20 GB
sources therefore left its partitioned plan three times, and took over 130 s. With the share corrected, and both inputs of a spilled
join partitioned as they arrive, it took 80 s against the disk's 78 s. The two changes were not timed apart.
