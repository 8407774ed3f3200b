# What stands in the way of the central tail

The goal is a p99 slowdown of 3.2 with all nodes in one region, twice the 1.6 of one round trip plus one PostgreSQL's time. **It is missed**, and only [replicas](cost-serial-snapshots.md) became faster.

## Logistics

Scale 0.3, BBR, 12,000 queries an hour for 80 s under shifting conditions, seeds 101 to 103, each run twice on quiet cores. The p99 slowdown was 6.3, 6.6; 4.9, 5.6; and 6.5, 5.8. These are the critical paths of the slowest 5%, as means of each run:

| Slowdown | Propagation without congestion, ms | Added delay, bandwidth and loss | Sources | Nodes |
|---|---|---|---|---|
| 4.1 to 6.1 | 445 to 646 | 384 to 970 | 88 to 406 | 33 to 75 |

- **Dependent round trips alone exceed the goal.** A slowdown of 3.2 allows 800 ms. A recursion of five levels and its joins has 1,040 to 1,460 ms of propagation on idle links. One to five such queries were in each run's slowest 5%, and 1% of a run is three queries.
- **Three levels to the farthest source take 545 ms, and 820 to 860 ms while its link is congested**, with no bytes to speak of. That is 3.3 to 3.5, and the link is congested for 30% of the time.
- The rest are months whose megabytes cross a link that has 5 to 25 Mbit/s.

The nodes' share is under 6%. Only fewer levels would help, which needs [copies of rows or of their locations](latency-bounds.md#the-medians), or reading a whole table in place of a lookup.

## Healthcare

One run at scale 0.5, on a host that took a third of the CPU time, had a p99 slowdown of 27. Its slowest 5% spent 4.9 s on transfers, 2.3 s at sources and in their queues, and 0.3 s on propagation.
Its keys are random uuids, which no packing shrinks: a month sends 60,000 of them, about 1 MB, to each of five partitions, and a whole table returns 7 MB over one link. While those fill a congested link, a lookup waited 2.2 s in its gateway's queue.
[Prefixes of uuids](latency-bounds.md#the-tails) and [a budget of receive windows](source-packed-keys.md#not-built) remain the next steps; neither was built.
