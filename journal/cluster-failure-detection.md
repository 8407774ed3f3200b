# Suspecting a node before it is down

## Problem
A silent node counted as down after 2.5 s, whatever the links were like. A shorter timeout was not
safe: being down fails a coordinator's SQL queries and ends a gateway's snapshots, and starved cores
already cause that at 2.5 s. A node that ran for a tenth of each second never lost a role.

## Decision
Keep that timeout for what cannot be undone, and add an earlier verdict for what costs only time: an
election, a move to a [standby gateway](source-standby-gateway.md), and at most two retries of a young
query that has sent no row. `FailureDetector` states the rules. It has no I/O and an injected clock.

All peers must agree, so one bad link is left to the relays, and a node that resumes suspects nobody.
A node measures its own slowness, as the lateness of its heartbeat timer. That is independent of the
links, and it counts only beside a punctual majority, so a starved machine moves nothing.

## What failed
| Attempt | Result |
|---|---|
| A margin of twice the recent peak lateness alone | Up to 3 elections in a simulated hour of 5% loss: the peak decays between double losses. |
| Three retransmission timeouts on links that TCP reports as lossy | No election in 30 simulated hours. But one retransmission sets that flag for 2 minutes, so most real links would have it. |
| **The same margin after two recent late heartbeats** | No election in 30 simulated hours. |
| Late timers alone make a node slow | On separate machines whose hosts took a third of their CPU time, a burst and a 1.2 TB join each made the busiest node slow. It lost the leadership and 12 gateways at its peak. Timers now count only while the process gets under 20% of its cores. |
| A slow leader hands over its leadership | It was found slow after 2 s, but no follower ever looked current to it in its 0.1 s of running. The other voters now elect without it. |

`FailoverSimulationTest` runs 3,530 seeded schedules of the detector and `ElectionTimer`. Its votes are
a model of Raft's. `TakeoverSimulationTest` adds `GatewayMovePolicy`, in 1,710 schedules; takeovers of queries are not simulated.
Its first version moved a server 34 times in 40 hours of 5% loss. A slower estimate of loss changed nothing (32), because the model was wrong:
it took a node for down after a silence on one link, whereas real nodes also hear it through others. With that corrected there is no move.

## A resumed node
It finds its connections closed, and refused its whole backlog with "no quorum", although all peers
were back in 0.7 s. It now knows from its timer that it was paused, and holds new queries until every
node that it knew has answered, for 3 s at most.

## Lost calls
Acknowledging every control message would add a packet to each, and says nothing about a relay's second
hop. `LostCallDetector` instead asks callees which calls they still serve, and only after a link has failed.

## Measurements
Seven nodes in five regions, 15 sources and 20 queries a second, all on four cores of a busy machine.
Each figure is the slowest lookup at a source in the region that is 180 ms from the coordinator.

The build before ran once; each later figure is one run, on three successive builds.

| Fault | Before | After |
|---|---|---|
| Gateway killed | 2.3 s | 0.5, 0.6, 0.6 s |
| Gateway paused | 5.1 s | 1.0, 1.0 s |
| Gateway cut off | 5.0 s | 0.9, 1.1 s |
| Leader paused | 3.0 s | 1.1, 1.3 s; joins 1.6, 1.5 s; HTTP 1.8, 1.3 s |
| Leader cut off | | 1.6 s |
| Gateway stopped for 0.9 s of each second: lookups are late for | the whole fault | 2 s |
| Leader likewise | the whole fault | 3 s |
| Coordinator paused for 10 s: failed queries | 217 | 1, which was running |
| Source crashed for 8 to 10 s | waits of up to 10.5 s | errors in 0.2 to 0.3 s, after the first 3.5 s |

In the one leader failure that was traced, suspicion took 0.8 s; an election and the repeated save follow.
Lookups in other regions still take up to 1.1 s when a gateway falls silent, because they confirm its
partitions' constraints.

With 5% loss and 2 Mbit/s on the coordinator's four long links and cores 93% busy, 8,779 queries in 75 s
had no failure, suspicion, election or move. With all ten links like that, 4,890 queries in 19 minutes had none either,
while builds and tests shared the three cores. A real hour was not run.

A later run of each fault, with the same fleet on three cores at 15 queries a second, gives the slowest query of any kind:

| Fault | Slowest query | What bounds it |
|---|---|---|
| Gateway killed | 0.7 s | |
| Gateway paused | 1.0 s | |
| Gateway cut off | 2.1 s | Suspicion took 1.7 s, because two earlier outages had counted as lost heartbeats. They no longer do; that was only simulated. |
| Leader paused | 2.0 s; HTTP 2.2 s | 0.85 s to suspect it, and then a vote, a first commit and the repeated save between voters that are 140 ms apart |
| Gateway stopped for 0.9 s of each second | 1.2 s, during the first 5 s | |
| Coordinator paused for 8 s | One failure, of a running query | |
| Source stopped for 8 s | 7.4 s, and no failure | |
| Source crashed for 18 s | Errors after up to 11.6 s | The first 10 s may be a restart. |
| Six nodes restarted in turn | No HTTP query of 227 failed | |

In that rolling restart, 10 SQL queries failed on connections that were open at the stopping coordinator, and 24 were refused while it warmed up on saturated cores. One gateway
exited 3 s before its successor had logged in. A stopping node now ends idle sessions, and waits up to 4 s for its servers to move.

`faults --count 7 --rate 5 --overlap 1` with kills, stops, pauses and isolations, on three cores that it shared with a test run, had no violation in 763 answers.
Its six takeovers took at most 3.4 s, although short queries took up to 22 s. Overlapping faults, under which takeovers of 75 s were once seen, were not repeated.
