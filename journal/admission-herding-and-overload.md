# Herding and overload

## Reproducing the herd

In the deterministic simulator, five coordinators keep 200 queries in flight on three one-core
copies of a source. After 40 s the first copy becomes four times slower. Each plot is that copy's
share of the queries, one character a second; the even share is a third, then a fifth. The error is
the mean distance from it, before and after the step.

```
Reports every 2 s, greedy: 11,298 queries, p99 4.62 s, error 0.393 and 0.316
▃▃▁▁▅▅▁▁▅▅▁▁▅▅▁▁██▁▁▁▁██▁▁▁▁██▁▁▁▁██▁▁▁▁██▁▁▁▁▁▁██▁▁▁▁▁▁██▁▁▁▁▁▁██▁▁▁▁▁▁██▁▁▁▁▁▁
Reports every 2 s, 10% noise: 11,885 queries, p99 4.42 s, error 0.256 and 0.346
▃▃▁▁▅▅▁▁▅▅▁▁▅▅▁▁▅▅▁▁▅▅▁▁▅▅▁▁▅▅▂▁▅▅▁▁▅▅▁▁▅▄▁▁▁▁██▁▁▁▁▁▁██▁▁▁▁▁▁██▁▁▁▁▁▁██▁▁▁▁▁▁██
Reports every 2 s, reservations, greedy: 13,711 queries, p99 4.50 s, error 0.298 and 0.242
▃▃▃▃▃▃▂▂▅▄▄▄▁▁██▁▁▁▂▅▅▁▁██▁▁▃▂▇▆▁▁▃▃▆▄▁▁██▁▁▁▁▁▁▄▄▁▁▆▆▁▁▁▁▁▁▆▆▁▁▁▁▁▁▅▅▁▁▁▁▃▄▁▁▅▅
Reports on change, greedy: 14,232 queries, p99 1.55 s, error 0.036 and 0.030
▃▂▄▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▄▃▄▃▃▃▃▃▃▃▃▃▄▃▃▄▃▃▄▂▃▃▂▁▂▂▂▂▂▂▂▂▂▂▂▂▂▂▃▂▂▂▂▂▃▂▂▃▂▂▂▂▂▂▂▂▂▂▂▂▂▂
Reports on change, reservations, 10% noise: 14,255 queries, p99 1.44 s, error 0.014 and 0.014
▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▃▁▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂▂
```

Fresh reports are the remedy. Reservations alone recover the throughput but not the stability,
because each coordinator sees only its own. Randomizing near-ties does little for stale reports: the
costs are then not near each other. The three together are what runs.

A backlog was first reported when it had changed by 20%. With 50 ms stages the queue is 3.5 s deep,
and coordinators chose one copy until it had grown by 0.7 s. The share error without randomization
was 0.103 at 20%, 0.028 at 10% and 0.022 at 3%. The threshold is now 5%.

## The herd that the simulator did not have

On the real cluster the shares still swung between 8% and 75%, and the logs had about seven plan
switches for every ten queries. The simulator does not replan. The plan simulation treated a queued
or running stage as a new arrival behind the whole backlog, so its predicted end never came closer,
the query was "slower than planned", and it moved to the back of the other copy's queue. A stage now
keeps its position: a running one shares only with the other slots, and a queued one has the backlog
less the time that it has waited.

| | Switches per query | p99 of accepted queries at 2x and 10x | Goodput at 2x and 10x | Seconds with the share within 10 points |
|---|---|---|---|---|
| Before | 0.77 | 20.8 s, 24.1 s | 89%, 86% | 9 of 24 |
| After | 0.10 | 17.6 s, 16.9 s | 77%, 83% | 10 of 24 |

One run each; the first count of switches includes part of the overload run, the second does not.
The guess that the switches caused the swinging shares was wrong. Other work kept the machine at a
load average of 130 to 280 and ran on the servers' two cores, so their capacity really changed from
second to second, and goodput is relative to a capacity measured a minute earlier. A last run at a load average of
about 50 showed that this is only half of it. Before the slowdown the share was stable (11 of 12
seconds), but after it the share still swung between 0 and 80%:

```
79 53 3 67 50 52 51 58 60 53 53 61 53 57 63 | 33 69 77 70 25 8 2 63 70 80 13 27 52 0 75
```

The suspect was the slowdown estimate of the loaded server: it multiplies a backlog of several
seconds, so one noisy probe or stage residual sends a second's queries to one side.
[admission-late-binding.md](admission-late-binding.md) has the remedies.

## What to refuse on

| Option | Outcome |
|---|---|
| The queue time on the plan's critical path | Built first. Under processor sharing that includes the slowdown of one long stage beside another, so a single overestimated stage made an idle node refuse other long queries. It also ignored links and the coordinator. |
| A quarter of the queue reserved for other users | Built first. It refused a single user at 7.5 s, below the configured limit, and the gateway already serves users in turn. |
| The longest wait at any needed resource, for the first 2 s of the stage, under the gateway's turns between users | Chosen. |

The first overload run, with unconfined nodes on a machine that was already saturated, collapsed:
goodput was 23%, 4% and 0% of capacity at 2, 5 and 10 times that capacity, refusals took up to 51 s,
and the query log lost its quorum. Every refusal cost an analysis and a plan, and nothing bounded
the queries being planned. That run is not comparable with the later ones, which were confined to
six cores and had a source as the bottleneck. It led to the bound on queries in preparation, the
limit by Little's law while the CPU is saturated, and the reuse of a refusal for statements that
differ only in constants. The gain of each was not measured separately.

## A lasting overload

With the limit at `max_queue_ms`, an overload keeps the queue full, so every accepted query waits the
whole limit and recovery takes as long again. On three cores at twice the capacity, accepted queries
had a p99 of 12.4 s. At ten times, the nodes spent their CPU on planning queries that they then refused:
refusals took 4.9 s at p99, and 3,144 submissions failed because the log's leader did not answer.

Commit `9343a3d` made three changes, which were not measured separately:

- While a resource keeps refusing, its limit is halved. A lower limit throughout was not built, because it
  would refuse a burst of 200 that needs 9.8 s.
- When a cached refusal expires, one statement at a time is planned. Before, all arrivals were planned
  until the first of them was refused.
- A query whose stages are all queued is reviewed rarely.

On a machine with seven cores for the nodes, refusals then took 6 to 13 ms at p99 up to 1,500 arrivals a second.
Goodput was 87%, 100% and 132% of a capacity that was measured a minute earlier. That spread is the
machine's: the same 200 queries took 6.9 to 9.8 CPU seconds at the source in consecutive bursts.

## Fair shares

`experiment fairness` lets one user misbehave and times another user's queries. Its first run, with five
nodes on three cores, found two defects. Commit `b510721` fixed both.

| Load | Cause | Before | After |
|---|---|---|---|
| 8 cross joins on nodes | They held every connection of a private PostgreSQL. Its stages now pass through the sources' scheduler. | 12 of 20 other queries timed out | 20 answered, p50 0.50 s |
| A lookup behind the same user's 10 s of scans | The earliest deadline goes first, and an old scan's deadline precedes any new one. A statement a quarter as long now overtakes, with at most half of the work. | p50 10.5 s | p50 0.30 s, with merged scans shortening the queue too |

## Merged scans hide the backlog

[The independent check](exactness-independent-check.md) saw a burst wait twice `max_queue_ms`. The runs below repeat it: a limit of
3 s, three nodes on two cores, a one-core source, and about 200 scans in one second from one user. A scan takes about 70 ms, nearly
all of it for an expression on its own rows. The first ten bursts accepted 77 to 142 queries, with median waits of 4.0 to 6.0 s.

**Cause.** A statement that gets a slot claims up to 15 queued scans of its shape. `SnapshotLease` calls `markMerged` for each at
once, which removes it from the server's backlog, so 16 scans count as one. Merging saves these scans little: statements of 16 ran
for up to 5.2 s. Admission sees a short queue and fills it again. In one burst, 68 stages had reached the gateway, and the reported
backlog had fallen from 34 to 5.

| Variant, six bursts each, alternating | Bursts | Accepted | Median wait | Longest wait |
|---|---|---|---|---|
| Unchanged, scans were merged | 5 | 96 to 139 | 4.0 to 5.0 s | 6.6 s |
| Unchanged, no scan was merged | 1 | 57 | 1.4 s | 3.1 s |
| Merging disabled | 6 | 35 to 80 | 0.9 to 2.2 s | 4.1 s |
| Candidate, scans were merged | 4 | 49 to 79 | 0.3, 1.7, 3.7 and 4.7 s | 5.2 s |
| Candidate, no scan was merged | 2 | 64 and 68 | 1.9 and 2.0 s | 3.5 s |

A merged scan's wait includes the run time of the merged statement.

**Candidate fix, not applied.** Call `markMerged` after `member.result` completes, so that claimed scans stay in the backlog. It
accepts about as many queries as disabled merging does, but two of its bursts still had a median wait above the limit. Three bursts of
cheap scans, which merge well, had no refusal with it; without it, one of three had 10. The tests were not run with it.

**Other suspects.**

- The drain rate and the fair-share bound (`d27e8a2`) are not the cause. Near the last admission the median backlog factor was 1.0 in 16
  of 17 bursts and 1.5 in the other, and the bound admitted no query that the server's backlog would have refused.
- Three coordinators are not necessary. With one, eight of nine bursts had median waits of 4.2 to 7.4 s.
- In two of those eight, the coordinator estimated a scan at 6 ms and accepted every query. Why it kept that estimate is not known.

Refusing on the user's own backlog times the node count held the median wait to 0.4 to 1.8 s in three bursts. It was rejected
because it accepted only 15 to 26 queries when all of them came through one coordinator.

## Figures of the previous release

Each is `bin/crosswind-testbed experiment` with the arguments given. Unless stated, the workload is
`dashboard`: five nodes in five regions, and two templates with random constants that scan 400,000 rows
on a source with one core. The machine has 32 AMD EPYC cores, of which the nodes shared 5 to 7.
"Three cores" marks runs in which five nodes, the clients and the simulated WAN shared three, with
`JAVA_OPTS=-XX:TieredStopAtLevel=1`.

### Herding

`herding --replicas --duration-s 90 --policy GREEDY,LIVE_BACKLOG,UNMERGED,ALL` (`d27e8a2`, one run each) keeps 200
queries in flight, and slows the primary four times at the dashed line.

![Each server's share of the queries over time, under four policies](admission-herding.svg)

The table counts the intervals in which the primary's share was within 10 points of its median. At 47
queries a second, chance alone moves one second's share by 7 points.

| Policy | Seconds before the slowdown | Seconds from 3 s after it | Intervals of 3 s from then | Queries/s | p99 | Not answered |
|---|---|---|---|---|---|---|
| Greedy, on a view up to 2 s old | 5 of 37 | 7 of 42 | 3 of 14 | 42 | 7.8 s | 416 |
| `live_backlog`, `random_ties` | 33 of 37 | 26 of 42 | 13 of 14 | 45 | 6.7 s | 0 |
| All but `merged_scans` | 34 of 37 | 37 of 42 | 14 of 14 | 47 | 5.6 s | 0 |
| All | 38 of 41 | 28 of 42 | 13 of 14 | 194 | 2.3 s | 0 |

With merged scans the shares take about 10 s to settle, against a goal of 3 s.

The [simulator](../docs/cost-model.md) (`HerdingSimulationTest.main`) runs the same experiment on three copies. The error is the mean
distance of the slowed copy's share from its ideal one, in points.

| Policy | Error before the slowdown | After it | p99 |
|---|---|---|---|
| Greedy, on reports every 2 s | 26 | 29 | 4.6 s |
| The same with random ties | 26 | 35 | 4.5 s |
| The same with planned stages charged at once | 19 | 29 | 5.3 s |
| Reports on each change | 2.0 | 2.4 | 1.5 s |
| All three | 1.6 | 1.2 | 1.4 s |

### Bursts

`burst` submits 200 queries within 1 s, five times. The bound is 1.3 times the source's work divided
by its cores, plus one query's time. No query was refused, failed or wrong.

| | Bound | Last answer without `merged_scans` (`bf699f1`) | With it |
|---|---|---|---|
| One server | 12.7 to 13.1 s | 7.1 to 10.8 s | 3.5 to 5.6 s on three cores |
| With a replica | 6.6 to 7.7 s | 4.5 to 5.9 s | 2.1 to 2.4 s (`bf699f1`) |
| With a replica, three central nodes on two cores (`fd7beec`) | 4.75 s | | 1.7 to 4.7 s |

Shared snapshots made no measurable difference to bursts of the `freight` workload: the sources used 1.9
to 3.1 CPU seconds with them and 2.1 to 3.6 without. Its joins spread evenly, 76 to 105 on each of three
central nodes.

`node_loss --replicas` (`bf699f1`) kills a node as a burst's last query arrives over HTTP. In eight kills no
query was lost or wrong. The p99 was at most 3.6 s worse than in the burst before, when the victim was the
source's gateway. With three central nodes on two cores (`fd7beec`), three kills lost nothing and cost at most 4.1 s.

### Overload

`overload` measures the capacity with 100 clients, then offers multiples of it for 20 to 24 s. Each cell is
goodput relative to that capacity, and the p99 of refusals. One run each.

| Bottleneck | Capacity | 2x | 5x | 10x |
|---|---|---|---|---|
| The source, without `merged_scans` (`bf699f1`) | 25.5/s | 87%, 13 ms | 100%, 9 ms | 132%, 6 ms |
| The source (`bf699f1`) | 150/s | 117%, 7 ms | 111%, 9 ms | 93%, 8 ms |
| The nodes' CPU: `--workload freight --layout central --sources 5 --scale 0.005` (`d27e8a2` with today's delay target) | 300/s | 134%, 213 ms | 125%, 198 ms | 137%, 215 ms |

No accepted query failed, and each ended within `max_queue_ms` plus twice its estimate. All 180 clients that
honored the hint were answered within three attempts, and latency was normal 10 s after the last arrival.
Goodput varies with the speed of the virtual cores, by 20% between runs, and rises while the JVM is still compiling.
The goals are 90% and 50 ms. A node whose CPU is the bottleneck misses the second: its refusals, with a median of 16 ms, wait in the
same run queue as its queries. A single node on two cores also missed the first, with 76% at 2x and 90% at 5x.

### One user against the others

`fairness --duration-s 10`, on three cores, times 20 dashboard queries of a second user:

| The first user | p50 | p99 | Refused |
|---|---|---|---|
| Idle | 0.15 s | 0.17 s | 0 |
| Submits 500 queries at once | 0.18 s | 1.25 s | 0 |
| Runs 8 endless cross joins at the source | 0.28 s | 0.39 s | 0 |
| Runs 8 endless cross joins on nodes | 0.44 s | 1.42 s | 0 |
| The same, and reads no rows | 0.23 s | 0.65 s | 0 |
| Starts 20 exports and reads no rows | 0.69 s | 2.10 s | 0 |

While one user saturated the source (`--policy UNMERGED`, 1,538 of 2,000 refused), none of that user's own lookups was refused:
their p99 was 0.35 s at that source and 0.28 s at another.

### The sources

| Experiment | Result |
|---|---|
| `source_impact --workload freight --sources 6 --scale 0.06 --rate 900 --duration-s 35` (`d27e8a2`): 50 local transactions a second on each one-core source, beside three times the queries per source of 3,000 an hour over 60 | p99 of 1.62, 1.29 and 1.30 ms with Crosswind, and 1.50, 1.43 and 1.23 ms with its nodes paused |
| `cleanup`: the last statement or transaction after a cancel, a timeout, a disconnect or a killed node | Within 0.61 s; none was seen after 80 ends within 160 ms of submission |
| `cleanup`: the same after a node is paused | 2.6 to 2.8 s for the coordinator, and 3.0 to 3.1 s if it is the gateway too |
| `protection`: an exclusive lock on a table that a long query reads | Granted after 61 to 269 ms |
| `protection`: connections while the gateway is cut off in three ways, and after healing | At most 20, which is `max_connections` |

The last four ran twice on three cores, the second time at `e7bfd48`.

