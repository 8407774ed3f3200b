# Running equal queries once

## Problem

Dashboards repeat themselves. A month report over five partitions and two dimensions takes 0.2 s and about 40 ms of CPU each at sources and nodes.
A thousand of them in one second did all that work a thousand times: on four cores, 511 were refused and the others ended after 12.5 s.

The roofline is the arrival time plus one execution, 1.2 s. No snapshot may precede a query's submission, so a query can never join an execution that has started.

## Design

A `QueryGroup` is one plan, reservation and execution. Every query is a member of one; a lone query is its only member, so there is no second path.
A group accepts members until it dispatches. Members are acknowledged as soon as the group is admitted, so the commit of each overlaps any wait.

**When a group starts.** Planning takes about 5 ms, so a group that is open only during planning would leave some 200 executions. A fixed window would delay lone queries.
Instead a group starts at once unless equal groups are running. Behind one, it starts a sixteenth of the predicted time after that one's start, and each further one doubles the interval.
A pair of hot lookups therefore loses at most 6%, a storm settles at three or four executions at a time, and a stalled source sees a number that grows only logarithmically. The group starts early when all its predecessors have ended.
The interval is also at least the plan's work at its busiest site, times the node's running executions; see below.

**How rows reach the members.** Each member has its own reader on the execution's spools, which already support several readers and spill to disk. A thread that copies the result into a new spool was
considered and not built: it stores a large result twice, and a lone query would pay for it or need another path.

**The key** is the algebra after grants, views, `current_user` and settings have been rewritten into it, with the parameters, the settings and the tables' definitions. Whatever later rewrites the algebra for a user is therefore covered.
Statistics are left out, because they change often and never decide a result.

**The clock.** Giving the members one `now()` would break its equality with the rest of each member's transaction, so a query that reads the exact time runs alone. Most tiles only use `current_date` or `date_trunc`.
Those depend on the local hour, and the key has the quarter of an hour in UTC. That needs no time zone data in Java, which may differ from PostgreSQL's.

**Failures.** Retries inside the execution serve all members. If it is lost, each member plans again, because a new analysis may differ between users, and the new plans form groups again. So do takeovers.
The stages of a shared execution cannot be adopted: a takeover or cancellation of the first member would remove them from the others. The members share the execution's retry budget; otherwise each would add its own 20 s to an outage.

## Measurements

Seven nodes, 16 servers, the simulated WAN and the clients on four cores; every answer compared with one PostgreSQL's.

| 1,000 arrivals in one second | Before | Groups |
|---|---|---|
| Identical: last answer; refused | 12.5 s; 511 | 1.25 and 1.34 s; 0 |
| Identical: CPU for each answer at sources; at nodes | 40 ms; 39 ms | 0.6 ms; 2.4 to 2.8 ms |
| 30 end dates, skewed: last answer; refused | 11.7 s; 567 | 5.2 s; 182 |
| 190 managers, Zipf: last answer; refused | 7.7 s; 304 | 4.5 s; 234 |
| One query at a time, p50 | 210 ms | 200 ms |

The dashboard is 12 tiles over `current_date`, which 50 viewers refresh together, six tiles at a time. Three refreshes took 6.9 to 10.7 s and 17 to 22 ms of source CPU for each tile.
With groups they took 1.3 to 1.9 s and 1.9 to 2.4 ms. Neither version refused a tile on this fleet.

### The interval under load

The first rule assumed that predictions would grow in a burst, and the interval with them. They do, but only after the work has queued: 30 end dates still caused about 150 executions.
The number of running executions has no such lag. One more execution delays each of them by at most its work at the busiest site, so the product is the wait that sharing justifies.

| Four cores, two bursts of 1,000 each | Fraction of the prediction | With the imposed delay |
|---|---|---|
| Managers: last answer; refused | 4.4 and 4.4 s; 108 and 3 | 3.3 and 3.5 s; none |
| End dates: last answer; refused | 5.9 and 3.6 s; 187 and 187 | 4.1 and 3.7 s; 198 and 52 |

With five cores for the nodes, three for the sources and one for the clients, in three newly started clusters:

| Burst of 1,000 | Last answer | Source CPU | Refused | Median estimate error |
|---|---|---|---|---|
| Identical | 1.23, 1.33 and 1.34 s | 0.6 to 0.7 s | None | 12 to 21% |
| Managers | 2.5, 2.9 and 3.4 s | 3.8 to 4.9 s | None | 4 to 5% |
| End dates | 3.0, 3.2 and 2.9 s | 5.3 to 5.8 s | 0, 0 and 160 | 64, 64 and 13% |

The nodes' cores are 94 to 97% busy in the last two. Two faults remain. A node refuses before analysis, when it cannot know that the query would only join a group. And the calibration
counts executions, so it takes a burst of a few large groups for a light load; that is the likely cause of the 64%. Running the different constants as one query, grouped by the constant, would need
one execution instead of 100 or more, and was not built.

## Cached results

`crosswind.max_staleness_ms` uses the same key. Only a result that the reader withholds whole, up to 1 MiB, is stored: it is in memory at that moment anyway. Collecting a larger one as its
client reads would let paused cursors hold memory outside any budget. The age counts from the group's start on the coordinator's monotonic clock, so no source's clock is trusted.
A hit is still saved and audited. It took 1.3 ms of CPU at all nodes together, and the 50 viewers' refresh took 0.3 s.
