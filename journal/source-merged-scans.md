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

## On the typed plan

The planner now states a statement's key condition (`KeyedScan`): the scan for an array of keys, and the statement over that scan's rows.
The gateway only concatenates them. It applies to a full scan of a stored table with an equality or `= ANY` condition, if no index starts
with a filtered column. What changed from the first design:

| Then | Now |
|---|---|
| Sixteen members | Up to 32, fewer if the members together would reread over twice the table's rows. Each member reads the rows of all keys, so the cost is quadratic. |
| Only a query's single statement, of at most 0.15 s | Any first statement of a query, also a chunked scan. The members share an exported snapshot. |
| Claimed members left the backlog | They stay until they end. |

Bursts of 200 with a replica, alternating on one build: 4.9 to 6.8 s and 9.0 to 10.2 CPU seconds at the sources without merging, 2.1 to
2.7 s and 3.2 to 4.2 with it. Two hundred closed-loop clients got 38 and 129 answers a second; five nodes shared four cores, which probably
limited the second figure.

The analyst benchmark (`logistics` at scale 0.1 on five sources, one node, bursts of 100, two runs each, alternating) has indexes on its
keys. Its p50 was 0.73 and 0.59 s with merging and 0.60 and 0.59 s with a planner that states no key condition; its p99 was 2.64 and 2.65 s
against 2.31 and 2.49 s. Two runs cannot tell that from noise, and how many statements were merged was not recorded.

**Counting members at their full work was wrong the other way.** On a slower machine, three bursts of five had 49 to 73 queries refused for a
predicted wait of 10 to 14 s, and ended after 2 to 4 s. The drain rate was meant to correct that, but it is unknown when a burst starts, and
it swung with the size of the statements: replicas' shares went from 0 to 92%, with 900 plan switches. The gateway now measures what one more
member adds to a shape's statement, and discounts its backlog by that. A shape that has not been measured, or saves nothing, counts in full.

**The planner can leave the plan that merges.** For the join, a statement with the keys takes 45 ms and one that groups all rows about 110 ms,
but the latter saves a round trip. After some samples under contention the work model preferred it, and since merged statements give no
samples, it kept doing so: half of 8,688 queries were refused. Behind a queue, a keyed scan is now priced at a fifth of its CPU time.

With both corrections, on 8 virtual cores: 150 answers a second against 33 without merging, and bursts with a replica end after 1.9 to 2.3 s
against 5.5 to 6.6 s. The previous release's 194 and 47 were measured on another machine, so only the ratios compare: 4.6 now, 4.1 then.

Still wrong: without a replica, two bursts of five had 9 and 87 refusals and ended after 2 s. Their backlog was not discounted, and in one
the server's slowdown was estimated at 22. The run before had no refusal.

## Ranges and equal statements

Two more kinds of statement use the same queue, claims and shared snapshot.

- **Ranges.** Without a key condition, the planner states a range of at most a tenth of the table, with constant bounds. Its bounds are the keys, and the shared scan selects from the least key to the greatest.
  An OR of the members' ranges would cost up to 32 comparisons for each row. The gateway limits the span by the bounds' positions in the histogram.
- **Equal statements** without anything volatile run once, up to an expected result of 2 MiB, and any number of members get the same batches.

Bursts on four cores, alternating three times on one cluster; source CPU for each answer:

| Burst | Without `merged_scans` | With |
|---|---|---|
| 150 different ranges of an unindexed column | 89, 66 and 64 ms | 72, 57 and 48 ms |
| 300 month reports with 30 end dates, through three coordinators | 26, 16 and 19 ms | 17, 15 and 17 ms |

The second difference is within the noise. Both gains are far below the keyed scans' above, probably because the nodes shared the sources' cores, so that little queued at the gateways; the merged statements were not counted.
Only a query's first statement at a server can be merged, because a later one already has its snapshot. A range on an indexed column is never merged.
