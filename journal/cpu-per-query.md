# The CPU of a key lookup

## Problem

A lookup in two sources should cost 1.5 ms of CPU on all nodes together, and 4 ms over HTTP. It had been measured at 9 and 12 ms, and
0.1.0 at 3.4 and 18.5 ms, so the new optimizer looked like the cause.

That guess was wrong. Side by side, after 7,000 queries, 0.1.0 took 11.4 ms and this version about as much. The two figures had come from
a quiet and a busy machine. On the busy one a thread's wake-up cost about 100 µs, and a query had 60 of them with 16 clients and 180 with one.

A profile with kernel stacks (async-profiler, three nodes, 32 clients) was flat:

| Part | Share |
|---|---|
| Thread switches, spread over all parts | 23% |
| Statements at the sources, and Java stages | 12% |
| Planning | 16% |
| Raft | 14% |
| The exchange's event loop | 9% |
| Analysis, with its cache by shape | 2% |

A cache of plans by shape was therefore not built. Constants decide partition pruning, folding and estimates, and live costs decide the rest, so
it could keep only the normalized tree, which is 3% of the query. No class of the planner has more than 2% of its own.

## Changes

Unless stated, the gain is the part's share of the profile before and after, because two runs of one build differed by more than any of them.

| Change | Gain alone |
|---|---|
| `Timeouts` replaces the JDK's timers on a query's path. The JDK wakes its timer thread for each timeout and again for the cancellation, also in every timed wait of a virtual thread. | 7.3 wake-ups of timer and pool threads for a query became 3.5 |
| One generated class reads and constructs each record, instead of reflection | The codec had 16% of a gateway with 60 sources; it has 4.5% of a lookup. The same load was not profiled twice. |
| Huge pages for the heap and the compiled code | 3%: 18.2 against 18.8 ms in simultaneous runs |
| Sockets are polled by a platform thread (`jdk.pollerMode=1`), not by a virtual thread that a platform thread wakes | One switch for each read; not timed alone |
| Caffeine does its maintenance on the caller | 3.5 became 0.7. With `Timeouts`, 3.2% of the CPU became 0.5%. |
| A save needs no thread of its own, and a stage's description is formatted once, not three times | Under 1% each; not timed alone |
| Batches of log commands are 2 ms apart even when none is in flight, as on a fast disk in one region | At most 500 entries a second from a node; not timed alone |
| A wait over HTTP for this node's own query no longer asks the leader, or simulates the plan, twice | Two to four calls of each lookup; not timed alone |

The first version of `Timeouts` had a lock. A monitor wakes one successor, and if that is a virtual thread without a carrier, the platform threads
behind it wait too, among them the log's. It now uses a skip list.

## Not adopted

Three nodes on four cores, 32 clients, milliseconds without the compilers. Each pair of rows ran at the same time, once.

| JVM | First 12 s | Second | Third | Queries in the first 12 s |
|---|---|---|---|---|
| As shipped | 30.6 | 14.2 | 9.5 | 1,127 |
| C1 only | 13.0 | 9.5 | 9.9 | 3,206 |
| Before the changes | 36.1 | 17.4 | 10.9 | 983 |
| That, with huge pages and C2 only for the engine's packages | 35.1 | 15.3 | 9.9 | 1,035 |
| One carrier thread | 25.8 | 11.7 | 7.8 | 1,204 |
| 0.1.0 | 33.8 | 13.5 | 11.6 | 1,038 |

- **Less compilation.** The first 3,700 queries after a start cost almost twice as much as with C1 alone, because they run profiling code. But the
  loops of the engine need C2, and a node runs for weeks. Excluding packages from C2 helps little, since a method is profiled before it is excluded.
  Delaying the profiling (`Tier3DelayOn=0`) reached only a third of the methods.
- **Fewer carriers.** The scheduler wakes an idle carrier for each virtual thread that becomes runnable, although the current one is about to
  be free. One carrier saves about 30%. The number can be changed at run time, but noticing a backlog within milliseconds needs a sampling thread
  that costs what it saves at a few queries a second, and noticing it later would delay large transfers. In a burst no carrier is idle anyway.

## Result

`scripts/measure-isolation lookup_cpu=8` on 8 cores of a machine of its own, where the other cores ran other measurements. Milliseconds in each round of 3,200 lookups, as the median
of three alternating runs:

| Round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Wire protocol | 10.3 | 6.8 | 6.0 | 5.5 | 5.0 |
| 0.1.0 | 11.7 | 6.7 | 5.8 | 5.7 | 8.2 |
| HTTPS | 26.4 | 11.0 | 8.5 | 8.1 | 7.6 |
| 0.1.0 | 41.6 | 20.7 | 15.1 | 15.7 | 15.0 |

By the wire protocol the versions differ only in the last round, where 0.1.0 became slower for a reason that was not examined. Its 3.4 ms were not reproduced with this
method, which has TLS and counts the compilers. The goals are missed by factors of 3.6 and 2. The next step is one thread for all of a short query's work on a node, instead of one for
each stage, transfer and report.
