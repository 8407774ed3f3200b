# Copying late chunks to a second route

## Problem

In the regional layout, half of the slowest queries spent 400 to 1,400 ms on a transfer of 30 kB to 1 MB, while a path through a third region was idle. The router follows the link model,
which learns of congestion seconds late. A chunk moved only after twice its route's target delay, about a second, and only if the model by then preferred another route.
Small messages were sent twice, but on the same link, so both copies waited in the same queue.

## Options

| Option | Outcome |
|---|---|
| Probe more | Not tried again; [the link model](cost-link-model.md) shows its cost. It cannot foresee a lost packet. |
| Send everything on two routes | Not built: three times the bytes. |
| Stripe each stream over all routes | Not built: the slowest route then sets the time. |
| Copy a chunk once a disjoint route would have delivered it | Chosen. It needs no estimate of the first route. |

- The delay is the second route's predicted time for the chunk and the bytes ahead of it, plus the return of an acknowledgement. A long stream's own queue therefore causes no copy.
- The newest chunks are copied first, within the second route's window, so the two routes work from both ends.
- A last chunk of up to 48 KiB is copied at once while the direct link has a queue, has lately lost a packet, or is bypassed.
- A chunk has one backup, outside the list of copies that timeouts and resends work on. Recovery from faults is therefore unchanged. A backup is not reported as a switch.

## Measurements

Healthcare at scale 0.5, five regions with shifting links and idle sources, all on five cores. One build with and without the copies; one run each, on the same trace.
The 110 queries each export 2 to 30 days of one partitioned table.

| | Without | With |
|---|---|---|
| p50, p90, p95, p99 in ms | 261, 600, 808, 1,065 | 253, 530, 635, 723 |
| WAN MB | 96 | 108 |
| Two whole-table exports on healthy links, WAN MB | 19.5 | 20.1 |

`recovery --scenario slow_links`, where every link falls to 2 Mbit/s and no route is better, took 44.1 and 43.4 s with 13.5 and 12.9 MB. [Before](exchange-slow-links.md) it took 43.3 and 41.9 s with 12.2 MB.

The immediate copies were not measured by themselves. Assignments get no backup. If the second route is congested too, there is no third.
