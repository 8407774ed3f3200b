# An oracle for adaptive planning

## Problem

The first oracle was each query's best time of four runs. A minimum selects lucky packet losses, and none of those runs learned of a change sooner than the estimators do.

## Options

| Option | Outcome |
|---|---|
| Time every plan under each set of conditions | Rejected. There are thousands of plans, and a query that meets a change needs a sequence of them. |
| Nodes read the true conditions from the testbed | Rejected. The server must not know the simulator, and it would affect every user. |
| A session setting with a schedule of conditions | Chosen. The coordinator plans and reviews by it, and each sender routes the query's rows by it. |

True rows come from two earlier runs of the same text, whose measurements go to a private overlay of the work model. The simulator applies the same
conditions class; its statistics are right for every planner, and it has only the regional layout.

The oracle is the same optimizer and switching rule, so it bounds what better estimates can gain, and not what a better search can. Control messages keep their measured routes.
Its earlier runs also warm the JIT and the TCP connections, which favors it. Its own time estimates are poor (26% off), because forced plans do not train the calibrator.

## Results

docs/benchmarks.md has the table. The three engines ran side by side, each with 6 cores for its sources and 4 for its nodes, 32 s a seed.

| p99 slowdown on seeds 41, 42, 43 | Static | Adaptive | Oracle |
|---|---|---|---|
| Regional | 3.2, 4.5, 3.1 | 3.2, 3.1, 3.0 | 2.3, 4.5, 3.1 |
| Regional, replicas | 4.0, 4.6, 3.1 | 2.8, 4.2, 3.1 | 2.3, 4.7, 3.1 |
| Central | 17, 71, 42 | 14, 54, 13 | 10, 29, 14 |
| Central, replicas | 16, 54, 43 | 10, 45, 13 | 8.7, 23, 14 |

- With a node in each region, little can be gained: 70% of the queries are lookups whose time is round trips. The p95 is 2.42, 2.19 and 2.13. The p99 of 304 queries is within the noise.
- In one region, static plans move large results over congested links, which delays every other query on them.
- On seed 42 the oracle is twice as fast as the adaptive planner, with and without replicas. The slowest queries are months of rows. The cause was not examined; probes cannot measure
  the path from a server that paces, so the first large result is planned for a healthy path.
- With replicas in one region, 49 switches abandoned 35% of the source time, and the oracle's 36 switches 15%.
