# Overload of the coordinators' CPU

## Problem

Admission met its goals when a source was the bottleneck. With cheap queries over many sources, the nodes' CPU is
the bottleneck instead. A node accepted 256 queries whatever its speed, all of them ran at once, and every
refusal, save and heartbeat waited in the same run queue. The second check, before planning, also
refused queries that had just been analyzed.

Three nodes, the clients and the simulated WAN on three cores, `experiment overload --workload freight`, at ten times the
capacity, one run each:

| | Goodput | Failed | Within the bound | Refusal p50 |
|---|---|---|---|---|
| Before | 38% | 343, mostly save timeouts | 66% | 290 ms |
| With the throttle | 44% | 0 | 100% | 23 ms |

The clients took much of those cores, so the goodput says little.

## Options

| Option | Outcome |
|---|---|
| A lower fixed limit | Not built. It refuses a burst of 200, and the right number depends on how long queries wait for the network. |
| A concurrency limit that is always on | Not built. Compilation or one collection would slow a burst that the node can absorb. |
| Pacing the rate of planning | Not built. A query uses most of its CPU a round trip after it starts, so a rate would overshoot; a count corrects itself. |
| A concurrency limit from the first refusal until the refusals end | Chosen. |

The limit follows the delay with which a sleeping thread wakes. Queries beyond it wait before planning, where
they cost nothing, and a new one is refused before analysis if 1.5 s of queries would precede it.

## The delay target

| Target | One node on two cores: goodput at 2x | Refusal p99 | Three nodes on five cores: queries/s at 2x, 5x, 10x | Refusal p50, p99 |
|---|---|---|---|---|
| 2 ms | 51% | 64 ms | | |
| 8 ms | 80% and 85% | 56 and 70 ms | 295, 326, 397 | 6 ms, 96 to 130 ms |
| 25 ms | 76%, and 90% at 5x where 8 ms had 73% | 150 ms | 402, 375, 411 | 16 ms, 198 to 215 ms |

The first guess was 2 ms, so that a refusal's few passes through the run queue would stay under 50 ms. But virtual
threads are not preempted, and one plan search takes longer than that, so such delays occur on a half-idle
node. At 8 ms the two cores were still 16% idle. No target met both goals. 25 ms keeps the goodput, which decides how soon a
client gets an answer; a refused client waits for seconds anyway. Refusing on platform threads, outside the
run queue of the queries, might meet both and was not tried.

## What failed

- A query that had waited `max_queue_ms` for its turn was refused. On a slow node the first 256 did, so refusals
  took 10 s at p99. The timeout is now twice the limit.
- The queue's length was first compared with one limit for all users. While one user's 500 queries waited, 9 of
  another user's 60 were refused, although they would have been planned next. Only the queries that would precede it count now, and
  none was refused.
- A user's wait at a source is bounded by that user's own backlog, which did not include the drain rate's
  correction. The bound then undercut the measured wait. A test with a limit of 3 s saw waits of 4 to 6 s, and this is the likely cause.

## Refusals after 8.8 s

With the [delay controller](admission-delay-controller.md), one run at ten times the capacity had a refusal p99 of 8.8 s. Two causes can give
seconds, and both were removed; that run was not reproduced, so which it had is unknown.

- The experiment's pool had 900 connections, fewer than a node admits in a burst. An arrival then waited in the client, and that wait was counted. A run at twice the
  capacity showed it: nothing was refused, and queries still arrived 10 s after the overload. The pool now has 5,000.
- The node checked its limit before analysis and again before planning, so a query could be refused after its wait. It now checks on arrival only.

A refusal also has no stack trace now, and shares a packet with ReadyForQuery. On four cores of a busy machine, an empty statement sent every 10 ms
during the overload took 0.5 ms at the median and 25 to 45 ms at p99. That tail matches the node's young collections of 25 to 40 ms, not its run queue, so
refusing on platform threads would not shorten it. A larger young generation would make them rarer, but longer beside a large join, and was not tried.

Three runs with 10 s at each multiple, on a node with four cores of its own. No query failed, and every accepted one ended within its bound.

| Offered | Goodput, queries a second | Percent of the run's peak | Refusal p99, ms |
|---|---|---|---|
| 2x | 686, 750, 531 | 100, 99, 74 | 33, 23, 24 |
| 5x | 645, 757, 614 | 94, 100, 86 | 30, 24, 25 |
| 10x | 581, 728, 714 | 85, 96, 100 | 30, 26, 24 |

The third run rose throughout, while its cores waited for the host. The measured capacity of 460 to 490 a second is that of 100 clients at 0.19 s each, so 10x is
about seven times the peak.

## Open: large queries

An independent client sent joins, sorts and windows of 100,000 to 500,000 rows for 30 s to five nodes that shared five cores, with heaps of 1 GB.
Every answer was right.

| Rate | Accepted | Beyond `max_queue_ms` plus twice the estimate | Time |
|---|---|---|---|
| 5 a second | 218 | 1 | |
| 9 a second | 277 of 285 | 120 of 276 | Median 20 s, at most 57 s, against 1 to 2 s unloaded |

One query was estimated at 2.3 s and took 55 s. The eight refusals took 8 s at the median. This breaks the promise to refuse rather than stall, and
the cause has not been examined. One window over six narrow columns failed with 53200, "no memory for a row of 2790560 bytes"; `LargeArrays` probably takes
a batch's buffer for one row. The same client's overload of a source was handled: 1,322 refusals, and 207 of 210 accepted queries within the bound.
