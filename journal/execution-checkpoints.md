# A long scan outlives its gateway

## Problem
A gateway's failure ended its snapshots, so its scans began again. Killed 45 s into the query, it made a scan of 30 sources
take 196 s instead of 141, and a join of five sources 237 s instead of 83. Of those 237 s, 119 went to reading three sources over one link,
and 73 to a join that had been [moved to the private PostgreSQL](planner-real-size.md#isolation-after-the-loss-of-a-node).

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Mark chunk boundaries in the streams, and keep what consumers have | It costs nothing without a fault, but fails for the usual plans. A gateway unites its sources' small results itself, and has one partition of a large join. Either way some rows of every chunk die with it, and a source cannot select those rows. |
| One stage for each range of pages | The same, and [the scan schedule](source-scan-schedule.md) needs one stage. |
| Copy all rows to a second node | It doubles the traffic of every query that a link bounds. |
| **Copy finished chunks to the standby gateway while they fit in a tenth of the link** | Chosen. It is independent of the plan, and covers the scans whose reading costs much more than their rows. |

## Mechanism
- The coordinator retries as before, under a new generation. The new site finds the checkpoint by execution and server, and takes its snapshot.
  That is valid because any snapshot from after the submission is, as long as the whole site reads it.
- A statement is recognized by its SQL, settings, table versions and a hash of its inputs. If the new plan has other statements, they run in full in the held snapshot.
- The standby imports the snapshot on a worker connection, compares its text with the original's, and exports it again. One transaction can import only one
  snapshot, and none under READ COMMITTED, so the control connection cannot hold them. A server in recovery [never imports](bugs/bug-sources-1.md).
- `TableCheck` compares the catalog in the snapshot with the current one, so a rewrite between the gateways fails the resumed scan, and the next retry starts afresh.
- `ChunkedScan` subtracts the finished pages from each range that it is given. The schedule skips them too, but only to save reads.

## What failed
- The first subtraction clipped each remainder at the end of its chunk. The last chunk is unbounded, so pages were dropped if the first gateway
  had assumed a larger table. A test with random sizes for both gateways found it at seed 7.
- A token bucket for the copies would have spent a tenth of a saturated link on every large query, to save a tenth of its work after a fault.
  `LinkShare` counts the offered rows instead, and sends none of them above that share.

## Measurements
`up --workload archive --scale 0.2 --disk-mb-s 5`, five nodes on three cores of a busy machine. A join of `orders`, `shipments` and `invoices` reads all five
sources in full, bounded by their disks. One gateway is killed after 24 s, and started 14 s later. All answers were equal.

| Build | Time |
|---|---|
| No fault, one run | 63.7 s |
| Before | 96.8, 99.3 s |
| With checkpoints | 71.0, 70.3, 74.5 s |

A join that its links bound, like the one of 83 s, gets no checkpoint and was not measured. It gains only from staying in Java. The cost without a fault was not timed.

In one run a source crashed after 40 s, for 30 s. The other four scans ran once, and the query took 145 s, against 134 s for the wait and one new scan.
That run also had a gateway kill and a second query, by mistake.

## Limits
A scan that the planner takes for short runs as one statement, and has no checkpoint until it ends. A resumed scan's new checkpoint lacks the restored chunks.
