# CPU shares and slowdown of sources

## Problem

Background queries must make one source four times slower and leave the others alone, on 32 cores
and on 2. Three busy sessions do that only if the source behaves like a one-core machine.

## Options

Mean of three runs of a CPU-bound query on a source with one (factor 2) or three (factor 4) busy
sessions, in ms. The machine was shared, so idle times vary by about 15%.

| Limit | Idle | Factor 2 | Factor 4 | Another source meanwhile |
|---|---|---|---|---|
| cgroup quota of one core, 10 ms period | 315 | 589 | **2,026** | 338 |
| pinned to one core (no root) | 332 | 551 | 1,096 | 321 |
| pinned and quota of one core | 364 | 457 | 988 | 289 |
| pinned and quota of 0.25, three servers on 2 cores | 1,143 | 2,550 | 4,747 | 1,215 (idle 1,262) |

The quota alone was the first design, since it needs no core assignment. It gave 6.4 times instead of
4. The likely cause: the kernel hands a quota to cores in 5 ms slices, so backends on different cores
get unequal parts of a 10 ms period. Pinning puts them in one run queue, which is fair. The quota
still matters when servers share a core: it keeps a loaded server from taking its neighbor's time.

Chosen: always pin, in rotation from a random first core, and add the quota where cgroups are writable.
The limits apply after loading, so that loading uses all cores. The cgroup v2 branch has not been run:
the development machine has the CPU controller on v1.

## Cleanup

Shutdown hooks do not run after SIGKILL, and `PR_SET_PDEATHSIG` fires when the parent *thread* exits
and misses the private PostgreSQL of a killed node. A small shell process reads process IDs from a
pipe and cleans up when the pipe closes. Normal shutdown uses the same path, so every test covers it.
It takes 0.25 s for four servers.

## Nodes need their own sessions

In the first fault runs on a busy machine a node needed 40 to 70 s to restart, and the cluster looked
far less available than it was. `/proc/PID/autogroup` showed why: all nodes had inherited the
testbed's session and shared one CPU weight, while every PostgreSQL backend had a weight of its own.
With `setsid` for each node, restarts in the same seeded runs took 11 to 24 s at a higher load average.
A fix to the query log landed at the same time, so the two gains are not separated.

## JVM options of the launcher

Five nodes started at once on two cores of a shared machine, two rounds:

| Options | Until all are healthy | CPU of one node |
|---|---|---|
| G1, pause goal 20 ms (chosen) | 26, 31 s | 10.5, 12.0 s |
| ZGC | 33, 37 s | 14.5, 14.8 s |
| Parallel | 30, 32 s | 11.9, 11.7 s |
| G1, first-tier compiler only | 21, 23 s | 8.1, 8.5 s |

G1 starts fastest among the collectors. Their effect on query latency has not been measured. Only the
demo, on few cores, turns the optimizing compiler off. An AOT cache has not been tried.
