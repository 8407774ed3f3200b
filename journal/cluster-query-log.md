# The query log

## Problem

The ID and the rows of every query wait for its save, so the save should cost one round trip to the
nearest majority and nothing more: 65 ms from us-east in the five-region topology. It must also survive
voters that return with an old or empty disk, which Raft does not allow for.

## Options for Ratis's transport

These were judged from Ratis's source, and only the last was built.

| Option | Why not |
|---|---|
| Netty transport with the default appender | It waits for each reply before sending more, so a save takes up to two round trips. |
| gRPC transport | It pipelines, but needs its own port and TLS set-up, cannot select BBR, relay or resend, and offers no hook to refuse a vote. |
| Our own `RaftServerRpc` and appender, over the exchange | Chosen: about 400 lines, and Raft inherits everything in [exchange-transport.md](exchange-transport.md). |

There is no Ratis client. A node calls the leader over the exchange, and the leader submits to its local
server, so no sliding window orders unrelated saves. Non-voters are not Ratis listeners either: sending
every report to 14 nodes would multiply the control traffic by seven, to speed up reads that are rare.

Two defaults were turned off on reading the source, without separate measurements. Metadata entries add a
write for each commit, and composed appends make a follower sync each request before it starts the next.

## Result

Milliseconds from us-east, with voters 65 and 85 ms away. The method is in exchange-transport.md.

| | p50 | p90 | p99 |
|---|---|---|---|
| 25 saves a second, load average 15 | 70.8 | 71.9 | 78.2 |
| The same at 1% loss | 70.7 | 71.8 | 77.3 |
| 25 a second, load average 40 | 75.0 | 85.9 | 100.3 |
| 200 in one second, load average 40 | 73.6 | 82.9 | 121.0 |
| 1,000 in one second, load average 40 | 86.0 | 128.3 | 158.9 |

A bare message and its reply take 1.8 ms more than the link's round trip, so about 4 ms remain for the
follower's sync and the thread hand-offs.

## What went wrong

The appender dropped successful replies whose term differed from its own, to ignore answers to an earlier
leadership. Ratis puts the follower's term from *before* the request in the reply, so a new voter's first
acknowledgement was dropped and adding a voter never finished. Call IDs now identify old replies.

Ratis confirms a retransmitted entry that is already in its memory without waiting for the first copy's
sync. The transport therefore releases replies in order.

The fault checker, on four saturated cores, found the log unavailable for a minute with every voter up.
Three causes were fixed together, from the logs and the source, so their separate gains are unknown:

- Each commit that timed out was appended again, and the backlog never shrank. A retry now waits for the
  pending entry, and a node with overdue commits refuses new saves.
- Virtual threads called into Ratis. One that is next in a lock's queue but has no carrier blocks the
  appender's heartbeats too. The log's requests now run on platform threads.
- Leader placement left unreachable submitters out of a candidate's mean, so a voter looked better for having
  lost a link. They now cost 500 ms, and an advantage must last 3 s.

## Old disks

| Option | Verdict |
|---|---|
| Rely on Ratis, which ignores votes from empty logs | Does not cover an old disk. |
| A restarted voter does not vote until a leader has caught it up | Safe, but with two of three voters down, restarting one would never restore the quorum. |
| Every node gossips the highest committed index, and a shorter log gets no vote | Chosen. It never blocks a legitimate candidate, and non-voters act as witnesses. |

It leaves the case in which every node that knew the newer index is down, which cannot be told from an
ordinary restart.

## Other decisions

- **Leader placement.** The leader predicts the mean save time under each voter from gossiped round trips
  and its own count of who submits, and transfers for a gain of 10 ms and 20%. Fixed priorities would be
  wrong as soon as the analysts connect elsewhere.
- **Elections start from membership.** Timeouts of 1.5 to 2.5 s tolerate a congested link, but Ratis can
  take two of them to notice. When membership declares the leader dead, the voters campaign in turn
  ([cluster-takeover.md](cluster-takeover.md)).
- **Retention uses a replicated clock** that leaders advance by elapsed time. With timestamps, one leader
  whose wall clock jumped an hour ahead would expire every report.
- **An unknown ID costs a commit.** Only that proves that the leader is not a deposed one, and a false 404
  would break the promise. Known IDs are answered from memory.
- **A refused save may still commit.** Its node then writes a failed state and frees the idempotency key,
  unless a resubmission has already been given the ID, in which case the query is taken over and runs.

## Power loss

The first run cut the power of two voters in turn and then of all 15 nodes twice. Of 1,235 acknowledged queries none
was lost or wrong, but three failed: they were taken over by a node that had not yet imported the schemas. A takeover
now retries that error, and in a second run with two losses of all nodes, all 464 succeeded.

## Founding a log

A majority of empty voters used to found a log. Two new voters that start before the one old voter knows them are such
a majority, and so are two erased disks beside a voter that is down. They cannot tell either case from a first start, so
the options were a bootstrap flag, which the operator must remember to remove, or waiting for every voter. Waiting was
chosen: it costs only that a new cluster needs all its voters once. A voter also announces a stored log before its Raft
server has started; it used to look empty for that second, or for good on a full disk.

## Snapshots and memory

Synthetic reports of 30 stages, one process on busy cores, three runs. 35,000 are the retention time at 30,000 queries an hour.

| Retained queries | Writing a snapshot, for which commits used to wait | Copying the references, for which they wait now | Heap with all reports in memory | Heap now |
|---|---|---|---|---|
| 35,000 | 547 to 606 ms | 1.3 to 2.8 ms | 143 MB | 62 MB |
| 200,000 | 3.4 to 4.9 s | 11 to 20 ms | not measured | 116 MB |

Ratis takes a snapshot on the thread that applies commits, and asks again until it gets an index. The first call starts a
writer and returns none; a later one returns the finished snapshot's.

Dropping old reports was not an option, since an acknowledged ID must be known. All but the newest 32 MiB move to files that
are never synced, because the snapshot and the log can rebuild them. About 330 bytes a query stay on the heap, and a voter
whose index would pass a quarter of its heap makes the cluster refuse new queries.

## Upgrading from 0.1.0

Messages between nodes are encoded positionally, and an old node cannot skip a component or a command that it does not know. Stages,
heartbeats and log commands have all gained some. A rolling upgrade would need both forms of each and a switch once every node is new.
The protocol version was raised instead, so that mixed nodes refuse each other; at most one of the two groups has a quorum.

Stored data stays readable. `UpgradeTest` opens a data directory that `f5ad780` wrote. On five running nodes of that build with 60 finished
queries and 40,096 result rows, one upgraded node reported no quorum while the old ones went on. After all were stopped and upgraded,
every node returned every report and page unchanged, all 60 idempotency keys held, and a query that was running succeeded in attempt 2.
