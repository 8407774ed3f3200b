# Nodes that fail without exiting, and faults that end soon

## Problem

Heartbeats prove only that the event loop runs. A hung disk stalled queries on all nodes for up to 76 s, a paused private PostgreSQL for
58 s, and a gateway that was cut from its source failed 200 of 245 queries. In the other direction, a pause of 5 s made a query of minutes
read all its sources again.

## Sick nodes

| Fault | Options | Choice |
|---|---|---|
| Hung disk | Drain, as on a full disk. Publish a flag that every user of membership checks. Close all connections. | Close them. Draining needs threads that are blocked in the kernel, and a crash is the path that is already tested. It also ends a leadership that cannot commit. |
| Paused private PostgreSQL | Leave the cluster. Replace the process. | Replace it: leaving would move the gateways and end their scans. The node leaves only if the replacement takes 15 s. |
| Damaged log | Report it. Copy it again. | After two failures on a working disk, and only under a leader that has a majority without this node, it takes the path of an empty disk. |
| Cut from a source | Move at once. Move to a node that has connected. | The latter, so that a source that is down moves nothing. A rejected login is not detected this way. |

The watchdogs count their own ticks, so a pause of the JVM is no stall. The disk probe overwrites one block with `O_DSYNC`: a buffered write
succeeds on a hung device, and an append would wait for the journal on a busy one. A disk that needs 3 s for that block counts as hung.

`faults --overlap 1`, two faults of 15 to 20 s of each kind, 8 queries a second; no short query failed:

| Fault | p99 of short queries | Before, in another checker with faults of 40 to 45 s |
|---|---|---|
| None | 2.5 s | 0.6 to 5.1 s |
| Hung disk | 5.5 s | 16.6 to 72.6 s |
| Paused private PostgreSQL | 3.8 s | 34.9 to 46.9 s |
| Gateway cut | 5.1 s | 82% failed |

## Short faults

A longer failure timeout would delay every query after every real failure. Instead the wait follows the work at stake, as in the ski rental
problem: none under 2 s, and then as long as the work, up to 5 s. Coordinators, workers, takeovers and gateway moves share the rule.
The cost: while a gateway with a long scan is silent, short queries on that source wait up to 7.5 s instead of 2.5 s.

A process that was given up could not rejoin its execution, because it might hold old stages, so the whole query restarted. It now gets
a new execution ID. The fault checker found what that broke: snapshots were sent once to each node, so a rejoined node passed on rows
without them, and a report lacked one. They are now sent until the target's current state has acknowledged them.

`recovery`, queries of 120 s over three sources, each node in turn:

| Fault at 60 s | Time | Scans repeated |
|---|---|---|
| Pause of 5 s | 121.5 to 122.7 s | None |
| Kill, restart after 30 s | 184 to 189 s; 124 s if the node read nothing | Those through that node, once |

Scans in chunks now [resume at the next gateway](execution-checkpoints.md).

## A complete SQL answer with a failed ID

This hit 51 of 8,018 SQL queries under faults, because the final state is committed after the last row. Waiting for that commit would add a
round trip to every query. Instead the coordinator sends the leader a one-way message before the last row, which a takeover honors, and
asks the log first if it has been paused or cut off. The message alone left 2 in 1,861 queries, in a run with hung disks; with both there
were none in 3,660, but 9 in 13,699 under overlapping faults on an overloaded machine. In a traced run of 60 faults there were 3, each
answered at most 0.3 s before all nodes were killed, so that no memory held the message. The coordinator now also appends the outcome to a
file, unsynced and on another thread, and the leader asks a restarted owner before it fails that owner's queries. Two cases remain by
design: the log cannot be asked within 2 s, or the message is lost and the owner is not back in time.

| Run | Acknowledged | Failed IDs | No final state in 90 s |
|---|---|---|---|
| 64 faults, before the change | 5,901 | 3 | 0 |
| 62 faults | 4,424 | 0 | 5 |
| 6 kills of all nodes and 6 gateway cuts in three minutes | 767 | 0 | 6 |
| 14 consecutive kills of all nodes | 170 answers | 0 | 254 violations of this or of recovery |
| 37 faults on 8 idle cores, stopped before the audit | 3,286 | 1 | 0 |

Runs two to four shared their cores with other work at a load average above 130. In the 62-fault run, probes measured sources up to 190 times slower, a node
took 43 s to start, and 86 queries failed when a source was silent for 10 s. The eight late queries that were traced had each been taken over or retried repeatedly, and
succeeded after 95 to 116 s. The last run had the seed of the second, and no late query. Its failed ID was answered under a second before its coordinator was killed,
and taken over before that node was back; why the leader lacked the message was not traced.

## "No reachable server" for a source that was up

The same run had one such 08006. A gateway that had been replaced recorded the fence's refusal as the source's error, and a recorded error
ended a new query's wait for the next gateway. An error now ends that wait only if the current gateway reported it, and the fence's never does.
Reading the code showed a second path, which no run confirmed: while a retry waited for a gateway, the first MiB of the surviving streams
could leave, after which no retry is possible. Those rows now wait for the retry.
