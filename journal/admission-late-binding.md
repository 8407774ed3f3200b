# Binding a query to a replica late

## Problem

With live backlogs and random ties the simulator's shares were stable, but on the cluster they swung
between 0 and 80% once a server was slowed. With 200 queries in flight each queue is 4 s deep. A
slowdown estimate that is 20% off misjudges that wait by 0.8 s, which is most of one second's queries,
and all coordinators make the same error because they read the same report. The simulator's probes
have no such noise.

## Options

`experiment herding --workload dashboard --replicas --duration-s 36` at `bf699f1`, on a quiet machine,
one run each. Each cell counts the seconds in which the primary's share was within 10 points of its
median, from 3 s after it was slowed four times.

| Option | Stable seconds | Largest distance | Queries/s | p99 | Switches per query |
|---|---|---|---|---|---|
| Greedy on a view up to 2 s old | 2 of 15 | 71 | 37.8 | 10.38 s | 0.23 |
| The same view, late binding | 10 of 15 | 31 | 39.7 | 6.81 s | 0.75 |
| Live backlog, random ties | 9 of 15 | 31 | 40.6 | 7.33 s | 0.04 |
| and the drain rate | 11 of 15 | 19 | 49.7 | 5.47 s | 0.00 |
| and late binding | 15 of 15 | 10 | 49.1 | 4.98 s | 0.26 |

The speed of a core varied by 20% between runs, so only the greedy policy's loss of throughput is
certain: in 16 of its 36 seconds one server got no query at all.

A longer run at `d27e8a2` confirmed the order: 7 of 42 stable seconds for the greedy policy, 26 with live backlogs and
random ties, and 37 with everything but merged scans. At 47 queries a second, independent random choices
would give about 36.

**Drain rate.** The gateway measures how fast its queue moves, in the units of its backlog, and scales the
reported backlog to match. Errors of the work model and of the load model then cancel. The first
version averaged over a few statements and gained nothing (10 of 17 stable seconds against 11 of 17,
on three shared cores): its own noise was multiplied by the queue's length just as the probe's had been.
The memory is now at least as long as the queue.

**Late binding.** No estimate made at planning time can foresee a slowdown that begins while the query is
queued. A queued query has no snapshot, so it can move for free. Every 40 ms a gateway shows its oldest queued
queries to the other copies. A copy accepts those that it would start next, and the coordinator
switches the plan. A copy accepts no more than its free slots plus its completions of the last 250 ms;
otherwise an idle server would attract the whole queue during the round trip in which the first
arrivals are on their way.

Late binding alone has to move three queries in four, and each move costs a round trip to the
coordinator, so it does not replace fresh reports.

## Decision

All of them run. `planner.herd_remedies` keeps each as a switch, so that the comparison can be repeated.

## Shares by capacity

The shares still left their band in a third of the seconds. Taking the shorter of two queues of 5 s turns an error of 10% in either
prediction into half a second in which one server gets everything. Once even the best server is saturated, each server now gets a share in
proportion to its capacity, reduced linearly to nothing at three times the best wait. The draws of a coordinator follow a Kronecker
sequence, since independent ones would move a second's share by 8 points at 40 queries a second. A queued query moves only if it gains a
quarter of its wait, and the replanner leaves moves between two saturated servers to the gateways.

`herding --replicas`, one run each on 8 virtual cores; the seconds within 10 points of the median, from 3 s after the slowdown:

| Variant | Merged scans | Without them |
|---|---|---|
| The shorter queue | 12 of 22 | 17 of 22 |
| Shares by capacity | 16 of 32 | 20 of 32 |
| Merged scans discounted; the join's plan had changed, and half of the queries were refused | 11 of 32 | 15 of 32 |
| A second added to both waits, and keyed scans preferred | 11 of 32 | 22 of 32 |

![Each server's share of the queries over time](admission-capacity-shares.svg)

The goal is still missed, and these runs show no gain in it. Plan switches fell from 0.36 to 0.05 a query without merging, and from 0.07 to
0.02 with it. The shares now drift over tens of seconds instead of jumping. The suspect is the capacity itself: beside merged statements
the load model reported slowdowns of up to 35 on a server that had no other client, and that is not explained.

A paused node's statements stay for 2.6 to 3.2 s, because silence counts as failure after 2.5 s. That was left alone: a shorter timeout
would move work on every brief stall, and long work is deliberately kept through a pause of 5 s.
