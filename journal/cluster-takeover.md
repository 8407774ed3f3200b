# Takeover

## Problem

A takeover took 3 to 24 s at p99 against a goal of 5 s, and then read every source again. The checker measured only a
handful of takeovers in a run (7 in 21 faults), because a node rarely had a query in flight, and it rarely hit the leader.
Once it aimed at the leader and loaded the target first, 16 faults gave takeovers of up to 20 s and one stalled query.

## Where the time went

Seconds from the fault to the first claim in the leader's log. Three nodes 80 ms apart, five shared cores, one run each.

| Cause | Evidence | Change | After |
|---|---|---|---|
| After a failed write, closing Ratis never returned. Its updater thread spun, the storage stayed locked, and the voter was gone without a message. The next fault on another node then left no quorum. | 9.9, 11.6 and 10.4 s, each the length of the fault; 187 CPU seconds in that thread; the stalled query | After 1 s the updater is stopped through a private method | 2.5 to 3.0 s |
| A leader with a full disk tried to transfer its role, and its election thread died when it could not write the term | 16.3 s | A node that cannot write stops its voter | New leader after 0.7 s |
| A node whose incoming packets were dropped stayed alive for its peers: it sends on 16 connections until each window is full | Declared dead after 4.3 and 7.1 s | A peer counts only while it echoes heartbeats or acknowledges frames | 2.4 to 2.7 s |
| The first voter to campaign had the shorter log. Ratis accepts a request to campaign only in the term of the last entry, so the other had to wait for its random timeout. | 5.2 and 5.8 s after a detection at 2.6 s; 3.7 s after a kill | See the next section | 2.8 and 3.8 s; 0.7 s after a kill |
| A leader that received nothing counted the other nodes as failed before Ratis made it step down. It could still send, so its claims on their queries were committed later. | A query failed after five attempts; the returning node logged takeovers from a healthy one | The leader acts only while a majority has answered within 1.6 s | Not measured by itself |
| A follower that returned from a partition waited 3 s for a lost probe | A second fault in that time committed nothing for 2 s (inferred from the logs) | A heartbeat's reply shows the loss | Not measured by itself |

The first cause probably also explains the 22 and 24 s of earlier runs that were blamed on a truncated snapshot alone.
Of what remains, 2.5 s is the failure detector, which a congested link must not trip.

## Who campaigns

| Option | Result |
|---|---|
| Ratis's timeouts of 1.5 to 2.5 s | Not run alone. A follower sleeps a whole timeout before it checks, so it may need two. |
| The first live voter, once (`f5ad780`) | Loses whenever its log is behind, and then nobody can be asked again |
| The voter with the newest log, by gossiped positions (`4b29fcf`, removed in `3bdf250`) | A wrong guess: it spoiled 3 of the 4 elections that were examined. A deaf leader keeps appending, so the positions were stale, and after a kill both voters believed that they were the newest. |
| Each voter in turn, a round trip and a half apart, up to three times (`3bdf250`) | It needs no knowledge of logs, and on idle cores a lost election costs one turn. On busy ones a vote outlasted a turn, and two voters interrupted each other: three campaigns and 3.3 s from detection to the first claim in one run, ten campaigns in another. A node that was being cut off also raised its term when it lost the leader a moment before the other voter. |
| **In turn, but only once a majority has announced that it knows no leader, longest log first** | Chosen. It is a pre-vote over gossip. A position is announced after the leader was lost, so it is not stale as in `4b29fcf`. A voter that is a candidate, or has voted in this term, leaves the outcome to Ratis's timeouts. It costs half a round trip. Its first form also counted the vote for the leader that had just died, so nobody campaigned after some kills: 2.2 and 3.8 s from detection to the first claim. |

With the order agreed, the second voter is only a fallback. At one turn it still split the vote in 3 elections of a run on busy cores and a
real disk, which then took 3 to 4.5 s; it now waits three turns.

The request to campaign goes through a private method of Ratis, which a test covers.

Shorter Ratis timeouts were not tried: the same setting makes a leader step down on a congested link.

## Virtual threads in a lock's queue

With the whole checker on four saturated cores, takeovers took up to 25 s. Nodes that no fault had touched were declared dead for
2 to 5 s, their queries ran again and added load, and four reached their fifth attempt and failed. The first guess was garbage
collection, but a log of safepoints showed none of a second. A flight recording of platform threads that waited 200 ms for a lock
showed the cause within 70 s. A released lock wakes the first waiter; if that is a virtual thread, it waits for a carrier, and
everything behind it waits too.

| Lock | Virtual thread | Blocked | Longest wait | Change |
|---|---|---|---|---|
| The Raft log's fair lock | A metrics scrape, for the leader gauge: the only such caller in the code | Appends, heartbeats and commits | 7.2 s | The gauge reads the gossiped status |
| The replicated state | Each read of a report | The status, takeovers and applying commits | 1.8 s | These reads take no lock |
| A stream's send window | Each sender | The event loop, and so the failure detector's heartbeats | 1.0 s | Acknowledgements and membership listeners have threads of their own |

Claims went through a pool of 256 threads, one log entry each, and finished 0.4 to 0.6 s after the gateway change that began with them.
One entry now holds up to 600.

On the same saturated cores at 10 queries a second, p99 was 25 s before the lock changes and 12.4 s after them, one run each with
different kinds of fault; the slowest remaining case was the leader that receives nothing. On 8 cores p99 was already 3.5 and 4.4 s
before them, so these changes matter for busy nodes and not for the figure in the fault checker's runs.
Telemetry's locks still block its own threads for up to 2.7 s there, and a send window its acknowledgements for 5 s.

## Adopting stages

Workers keep a stored query's execution for 10 s after its coordinator has failed. The new coordinator asks every live node
for it while it analyzes the query, and plans with the offered stages as it would after a plan switch.

| Option | Verdict |
|---|---|
| Continue the old execution under its ID | Not built. A paused coordinator still has a worker and streams in that execution, and a node that misses the request holds stage and stream numbers that the new one would reuse. |
| Reuse any stage whose ID matches | Wrong. If a producer was on the dead node, it runs again under the same ID on a new snapshot, or breaks a tie differently, beside a consumer of its first run. |
| **A new execution that names the runs it adopts** | Chosen. A run is adoptable only with the very runs that it has read, from one execution. All snapshots of a node move with them, so a site never has two. |

The request is also the fence: it takes the execution from the old coordinator, whose later messages find it lost. Statements
that are still running at a source are adopted too, since a long scan is what a takeover has most to lose. Waiting stages are
not, because they read the old streams; their snapshot stays open for them.

The cost is that an orphaned HTTP query may load a source for 10 s longer, or 20 s if the new coordinator dies as well. A SQL
client's query and a cancelled one are released at once.

In the first runs only about a fifth of the takeovers adopted anything. With three nodes the dead coordinator is also the gateway of a
third to half of the servers, and most queries take their keys from one of those. In the final runs, on 8 cores and a later planner, 206 of 362 did.

## A disk that cannot be written

Checking free space missed quotas, size limits and read-only file systems: one run failed 59 HTTP queries in three such faults.
A node now writes a probe four times a second, and drains while that fails. Draining already moved gateways, leadership,
node stages and second copies elsewhere, so no other node needed a new rule.

Handing a query over when its own write failed lost no query, but took up to 6.3 s, the length of the query, and adopted
nothing, because the execution had ended. Handing all over when the probe fails took 0.4 to 2.8 s.
