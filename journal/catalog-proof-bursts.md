# Proofs in a burst

## Problem

[The rule for proofs](catalog-proof-rule.md) removed the pings. After it, 200 pruned lookups at once over 60 sources still took 0.75 s, and the sources used 12 ms of CPU for each.
A burst of 4,800 on too few cores did not just queue, it collapsed: 47 ms of the nodes' CPU for each query, and then no quorum. A profile of a coordinator showed why a waiting query was expensive:

| Share | Cause |
|---|---|
| 28% | Each query polled its proofs every 10 ms, and followed each unconfirmed source by itself |
| 21% | Garbage collection, probably of the stacks that each poll parks |
| 7%, and 19% once the first was gone | Each execution's safe point, every 50 ms |

Meanwhile each gateway read its sources up to 1,000 times a second, however slowly they answered. A thread dump had 143 reads in flight at a gateway of 12 sources.

## Method

All processes share one machine, behind a packet-level WAN of five regions, 65 to 180 ms apart at 100 Mbit/s. Each branch has 2,000 orders in memory. Every answer was checked, and none was wrong.

- **Lookups:** five nodes and 60 servers. After 20 s of warm-up, seven bursts of 200 arrive at one node.
- **Tiles:** seven nodes, and 200 databases on 20 servers. 400 users open 12 tiles each within 1 s at three coordinators, beside 83 queries a second. Branches are skewed and constants random, so nothing is shared.
  A sixth of the tiles join one central table. The coordinators have 6 cores each, the other four nodes share 6, and the servers 6. Latency counts from the scheduled arrival, and a killed node's clients send their queries again.
  **This is a fifth of the growth target's sources and of its nodes' cores**, and not the mix that ran on [separate machines](scale-many-sources.md).
- **Small tiles:** 1,440 of them over 60 databases, on 12 cores. Single runs on a host that at times took half of the CPU time.

## Decisions

| Change | Why it is exact | Gain |
|---|---|---|
| A call serves every query that joined its group before the call was sent, however long planning takes. A backlog thus sends fewer calls. | The reads still begin after the submission. A call that has met an outage or a change is not reused, and a cached result counts as old as its call. | With the next two. Lookups, in single runs of which the first had a busier host: 0.75 to 0.31 s, and the sources' CPU 2.4 to 0.8 s a burst. Small tiles: p99 3.2 to 3.7 s became 2.3 to 3.5. |
| `BatchConfirmation` follows a call once for all its queries. A query wakes only when that changes, or when one of its own statements has verified a source. One timer for each call remains, for a lost gateway. | Each query still applies its own permission for a last proof. | Proofs fell from 28% of the collapsed coordinator's profile to 5% |
| `PollRateLimiter` spreads safe points to at most 400 ms, and progress checks to 800 ms, from 25 and 100 waiting executions for each core | Reports still wake them at once | Not timed alone |
| A gateway's rounds are four times as far apart as their median read takes beyond its round trip, up to 200 ms. It saves three rounds, not 50. | Only a read's start moves | Small tiles: p99 2.3 to 3.5 s became 1.3 to 2.5 in runs without stolen CPU time, and 2.0 to 3.1 in one with it |
| On a long link, a call and its response also take a route that shares no link | The gateway serves the first copy | Below |
| The log's batches run on platform threads, and no event loop or timer starts a thread for each task | | Not timed alone. The new leader was suspected in the one kill of the full burst before, and in none of three after. |

**The submission's time cannot come from the request.** `receivedNanos` is that of `Parse`, after which a client can write at a source and then send `Execute`. After a takeover it is an estimate. The group takes its own time.

### A congested link

Four BBR flows fill the link to the farthest region, at 10 Mbit/s with 1% loss. 25 lookups a second read only other regions, so only their proofs cross it. The median stays at 0.20 s, because the router moves to a relay. The tail is the time before it does.

| Second route | p99 in each run, s |
|---|---|
| None | 0.74, 1.05, 0.77; in 0.4.0 0.50, 0.78, 0.77 |
| While the link model shows loss or a queue, as for rows (`e2cbe5b9`) | 0.58, 0.37, 0.94 |
| **Always** | 0.25, 0.22; in the final runs 0.41, 0.37, 0.24 |

The model lags, so the condition was dropped. The price is up to four more small messages for each call to a far gateway; their bytes were not measured.

## Result

Three alternated runs against 0.4.0 (`9318e663`). Seconds, typical; slowest 1%. The builds, `5121cff2` for lookups and `f175c3ee` for tiles, include [admission on arrival](admission-on-arrival.md).

| Case | Limit | Goal | 0.4.0 | Now |
|---|---|---|---|---|
| Lookups, 12 cores | 0.18 | 0.4; 0.8 | 0.79, 0.81, 0.57; 1.23, 1.05, 0.75 | 0.31, 0.26, 0.31; 0.41, 0.35, 0.39 |
| Lookups, 8 cores of a busy machine | 0.18 | 0.4; 0.8 | 2.5, 1.2, 1.2; 5.0, 1.8, 2.4 | **0.51, 0.51, 0.46; 0.98, 0.75, 1.16** |
| 4,800 tiles, six bursts | 0.18; 2.7 at today's CPU time | p99 2.5 | 2.7 to 3.4; 4.4 to 5.3 | 2.1 to 3.2; **3.0 to 4.3** |
| 2,400 tiles | 0.18 | | 1.3 to 2.0; 2.8 to 3.2 | 0.65 to 0.92; 1.3 to 1.4 |
| 4,800, the leader killed after 1 s | The same, and one election | p99 4 | 6.0 to 7.6; 8.5 to 9.8 | 3.7 to 3.8; **4.5 to 4.7** |
| Steady tiles | 0.18 | | 0.22 to 0.24; 0.51 to 0.80 | 0.21; 0.23 to 0.26 |

No query was refused after a kill, in either version. One burst without a fault had 18 refusals, and 4 beside it, for an overloaded server. In 0.4.0 at least 99% of a burst's tiles had a warning, so it did not wait for all proofs.
The median estimate missed by 20 to 27% for the lookups on 12 cores, and 25 to 37% on 8. For tiles it missed by 87 to 91% in a first burst, 14 to 33% in the second, and 107 to 246% in the half burst that followed.

| Mean ms, range of the runs | Total | Protocol | Planning | Stages | Commit | Proofs and delivery |
|---|---|---|---|---|---|---|
| Lookups on 12 cores, typical | 264 to 306 | 3 to 10 | 51 to 82 | 136 to 145 | 6 to 17 | 45 to 95 |
| Their slowest 1% | 353 to 408 | 2 to 11 | 69 to 87 | 51 to 226 | 0 to 34 | 80 to 188 |
| Tiles, typical | 2,070 to 3,170 | 29 to 114 | 182 to 281 | 395 to 989 | 0 to 11 | 1,452 to 2,317 |
| Their slowest 1% | 3,083 to 4,326 | 5 to 98 | 337 to 862 | 2,405 to 3,527, nearly all in a source's queue | 0 | 0 |

## What stands in the way

- **The sources' cores.** While a burst of tiles lasts, they use 22 to 28 s on 6 cores, which is 3.7 s or more; the last query arrives after 1 s. A typical tile waits for the slowest of 200 reads, and the slowest for a slot at a source.
  Half of the burst still costs 19 to 20 s there, so most of that does not depend on the queries. In small tiles, `pg_stat_statements` counted 4,200 reads of proofs in all, 106 logins that each plan the checks again, and 518 load probes of 19 ms, which share the proofs' connection.
- **Proofs are not the whole cost.** With `trust_values`, one run of small tiles had a p99 of 1.6 to 2.5 s, against 1.5 to 2.0 with proofs on a quieter host. The sources used 4.6 to 7.8 s instead of 7.7 to 8.8.
- **A burst does not cost one read of each source.** Each coordinator needs a new call for the queries that arrived after its last one, so arrivals over a second cost 5 to 50 rounds.
- **The coordinators** need 39 to 50 s on 18 cores, with a flat profile: planning 12%, compilers 12%, garbage collection 18%, the exchange 8%, proofs under 4%.
- **After the kill**, the campaign starts within 0.5 s, and the lost gateway's servers move 1.2 to 1.5 s later. Acknowledgements pause for about 1.5 s, and the backlog meets the same cores.

## Wrong guesses

- **That the audit log's sync forms a convoy.** Thread dumps in a burst did not show it among the frequent waits.
- **That the burst needs no cores of its own.** With seven nodes on nine shared cores, the leader got under a fifth of them, counted as slow, and its handovers timed out. Elections then took over 10 s. Separate cores ended that; the behavior is unchanged.
- **That an export congests the link.** The router moved it to a relay, and the client's own parsing of its rows was probably the tail.

Not tried: letting near gateways wait for the farthest one's round trip, which would about halve the reads; keeping more connections open between bursts; a connection for proofs alone.
