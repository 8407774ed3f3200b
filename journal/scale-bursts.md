# Bursts of 1,000 queries

## Problem

On 15 machines, 30,000 queries an hour ran at a p99 of 0.58 s and a burst of 200 at 0.69 s. A burst of 1,000
collapsed: 976 queries failed with "no quorum" while all voters were up, and healthy nodes were declared dead.

The message pointed at the query log, which was the wrong guess. A flight recording of a coordinator showed 70% of
the CPU in reviews of running plans. Each late query searched again, which made the others later. Virtual
threads are not preempted, so the searches held every carrier, and a save waited behind them until it timed out.
The exchange's event loop was blocked for 6 s on the telemetry's lock, so heartbeats stopped.

## Changes

They were made together, and only their shares of the profile separate them.

| Change | Before | After |
|---|---|---|
| Searches take at most three quarters of the cores, and reviews a quarter; a review is skipped while a search waits | Reviews 68% of samples | 15% |
| Routes are cached for each cost model, by the power of two of the size | 40% | 6% |
| Telemetry updates are applied off the event loop | Loop blocked for 6 s | Not blocked |

Three bursts then had no failure, with medians of 2.4, 1.5 and 1.7 s and p99 of 4.4, 2.7 and 2.4 s. The benchmark's
two bursts on that build, one of them a single template, had a median of 0.43 s and a p99 of 2.3 s, and no wrong answer.

More carrier threads were not tried: 333 runnable searches on 8 cores would still share the CPU with the saves.

## The regression

Forty minutes of other changes later, the same bursts had medians of 2.2 to 4.6 s, and the first after a start lost
6 to 9% to save timeouts. Profiles of one coordinator showed several causes:

| Cause | Change | Own gain |
|---|---|---|
| The final report of a wide plan exceeded the size of a pipelined append, so the log sent one entry per round trip. Each command also held two platform threads on the leader, and saves waited behind both. | Reports are compressed, and commands are committed in batches whose spacing grows with the batches in flight (`e1fc72d`). | Not measured alone. A single node, which has no follower to wait for, showed no gain beyond the noise. |
| A save that committed just after its call timed out was appended again, and then refused. | The first call's late answer is accepted (`7a2cb02`). | Not measured alone |
| Each call built a cost model and its routes. | A model is shared for 10 ms (`7a2cb02`). | It was a seventh of the Java samples. |
| Each control message had its own zstd block and system call. | Queued messages share a flush (`7a2cb02`). | Not measured alone |
| Each query was analyzed in full. | [The cache by shape](local-analysis.md) | See there |
| Each new source connection derived the SCRAM key again. | It is derived once for each salt (`50a6625`). | It was 14% of a starting node's Java samples. |
| The JIT compilers took half of the process's CPU. | Two compiler threads and less inlining (`7a2cb02`) | Below |

One node that is told it has 8 cores, on 5 cores shared with 20 small sources and the client, without a WAN. After 6 s of light
load come three bursts of 250 freight queries in one second, then 16 clients for 8 s. One run each:

| JVM options | Median of each burst, ms | Compiler CPU per query in the light load, ms | Queries a second |
|---|---|---|---|
| Defaults | 486, 261, 43 | 33.9 | 273 |
| `CICompilerCount=2` | 80, 19, 29 | 21.1 | 297 |
| Also `MaxInlineLevel=6`, `FreqInlineSize=120`, `InlineSmallCode=1000` (chosen) | 28, 17, 15 | 14.2 | 437 |
| C1 only | 15, 15, 16 | 2.3 | 386 |

C1 alone is best when cold, but it was already slower under sustained load, and the loops of the operators and codecs need C2.

On 15 machines with 4,000 open connections, six bursts of 1,000 on `7790a79` had no refusal and no failure, not even the first
after a start. The coordinators used about 22 ms of CPU for a query of 30 stages and were 55 to 80% busy; the one-core sources
were the limit. The first burst was still slower: a p99 of 9 s against 4.4 s.

## One coordinator for the whole burst

On one machine, with all clients at one of five nodes that share 16 cores, the first burst of 1,000 after a start still had 297
refusals, although the accepted queries ended within 2.8 s of the allowed 10 s. The next two had none, with medians of 2.0 and 1.1 s.
Admission applied Little's law to the recent completions, but before a burst those measure the offered load and not the capacity,
so the limit was its minimum of 256. It now assumes at least 16 queries a second for each core; a cold coordinator used 45 to 57 ms
of CPU for a query, compilers included. A lasting overload is still cut short by the throttle.

Two bursts of 600 lookups at one node that had just started, and that was told it has 8 cores but shared 4 with its sources: 344 and
11 were refused before the change, and none after it, with a p99 of 6.6 and 3.2 s. The run with 1,000 was not repeated.

## Start-up

A node with 20 sources uses 18 CPU seconds until it is healthy and 22 until its warm-up ends, on 4 cores of a busy machine. Half
is the JIT compilers (C1 5.5 s, C2 4.5 s), and class loading and linking are only 2.6 s.

| Option | CPU until healthy, s | 6 s later | First query, ms |
|---|---|---|---|
| As shipped | 18.2, 18.6, 18.2 | 22.4, 22.1, 21.6 | 406, 442, 435 |
| An ahead-of-time cache (`-XX:AOTCache`, 95 MB) from a run with the same queries | 16.5, 16.6 | 23.8, 22.9 | 278, 247 |
| The JVM's default thresholds for C1 | 17.2 | 21.4 | 476 |
| Three times the thresholds for C2 | 15.4 | 19.2 | 544 |

None was adopted. The cache saves no CPU overall and 170 ms once, and it would need a training run with PostgreSQL on each
installation, because it is valid only for one JDK build. Later C2 compilation only postpones the work.
