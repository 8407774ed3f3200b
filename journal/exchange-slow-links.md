# Transfers over slow links

## Problem

One result of 10 MB over links of 2 Mbit/s needs 40 s. It was unfinished after 150 to 180 s in five of five runs, with about 100 MB on the
wire. The window admitted 2 to 8 MiB whatever the rate, and chunks that were only queued were sent again after 15 s or a change of relay.
Separately, a Bloom filter of 172 MB was one chunk, and delayed lookups by up to 11.6 s.

## Design

- Each send returns a `Transmission`: queued, in TCP, delivered to the next node, or lost. Only a lost or delivered copy can time out.
- Each route has its own window: what it delivers in two round trips plus 150 ms.
- A chunk has at most 128 KiB, and short streams pass long ones between two fragments.
- If a route is late, its newest chunks move to a better route that has room. Queued ones are withdrawn; those in TCP are copied.

Not built: copying the oldest chunk as a race between two routes. It wastes least, but a relay needs two store-and-forward steps,
so it loses every race against a link that has fallen to a few Mbit/s, however fast it is.

## Measurements

`crosswind-testbed recovery --scenario slow_links`, one run each, on a shared machine. The bytes are those on all links, with headers,
acknowledgements and about 1 MB of heartbeats, lookups and replication.

| Step | No loss | 1% loss |
|---|---|---|
| The design above | 34.2 s, 14.5 MB | 41.4 s, 12.9 MB |
| A relay that has just proven no faster than the direct link is not used | 37.7 s, 15.8 MB | not run |
| An idle route loses its window | 41.3 s, 12.4 MB | 42.1 s, 12.0 MB |
| A relay starts with one chunk instead of two | 43.3 s, 12.2 MB | 41.9 s, 12.2 MB |

The last step, measured with the new optimizer, gained nothing beyond the noise. The second step gained nothing alone. The relay had earned a window of megabytes in the preceding fast transfer, and counted as slow only
once that had shrunk. The earlier steps are faster than one link because they use two, at twice the bytes for that part.
