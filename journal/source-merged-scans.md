# Merging the scans of one dashboard

## Problem

A burst is often one statement with 200 different constants. Without an index on the key, the source
scans the same table 200 times: 7.4 to 9.8 s on one core for 400,000 rows. No scheduling beats that.

## Options

Five bursts of 200 on one core, `experiment burst --workload dashboard`:

| Option | Last answer | CPU at the source |
|---|---|---|
| Separate statements | 5.5 to 8.5 s | 5.0 to 7.4 s |
| Up to 16 queued statements share a scan | 2.6 to 3.6 s | 2.3 to 3.3 s |

The merged statement filters the table once by the union of all keys, into a materialized CTE, and runs
each member's unchanged text over that. Nothing is reinterpreted, so it is exact for any select list,
grouping or window. Rewriting the members into one `GROUP BY` was not built, because it needs a proof
for each clause. There is no batching timer: only statements that are queued anyway are merged, so an
idle server adds no delay.

## What failed

The first version (`b510721`) was fast and unstable. On a quiet machine two of five bursts had 125 and 131
of 200 queries refused, and in the herding experiment 57 queries were refused and the primary's share
swung between 4 and 79%.

| Cause | Correction |
|---|---|
| The statement that had the slot reported the time of all 16 as its own, so the work and load models overestimated the next burst. | A merged statement is no sample for either model. |
| The other members still counted as backlog, at their full work. | They leave the backlog when they are claimed. |
| A merged statement had a timeout of 1.5 s, so that a cancelled query would leave the source within 2 s. On a slowed server it expired, which turned merging off for a minute and cut the capacity to a third. | The timeout is 8 s. The statement is stopped 1.2 s after a member is cancelled, and the others then run alone. |
| One merged statement that was slower than the separate runs turned merging off for a minute, although those runs predated the slowdown. | The averages of both are compared each time, so merging resumes when the separate runs are slow too. |

After these corrections no query was refused in ten bursts or in 96 s of herding. Merging raised the
throughput of 200 closed-loop clients from 47 to 194 queries a second and cut the p99 from 5.6 to 2.3 s. The shares are less
steady: 28 of 42 seconds were within 10 points, against 37, and they took 10 s to settle after the slowdown. Most
queries are then inside running statements instead of a queue, so late binding has little to move: 0.07 switches per
query against 0.27.

## Shared snapshots by themselves

Ten bursts of 200 `freight` queries each way, in alternating groups of five, used 1.9 to 3.1 CPU seconds at the sources with shared
snapshots and 2.1 to 3.6 without. The difference is below the noise, as the 0.33 ms per export in
[source-snapshots.md](source-snapshots.md) predicts. Sharing stays because it needs no timer and adds no delay.

## Removal

Merging was removed; `35b1905` has its code. It recognized statements by tokenizing the planner's printed SQL, hid backlog from
admission, and made replicas' shares settle in 10 s instead of 3. Its only known gain was on the two templates of `dashboard`, whose
key has no index: with a replica, 194 queries a second against 47 (44.5 after the removal). It was not timed on the analyst workloads.
[Shared scans](source-scan-schedule.md) share the reading of pages, not the CPU time of a filter, so they do not recover that gain.
Bringing it back needs stages that state their key condition.
