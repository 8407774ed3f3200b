# The transport between nodes

## Problem

A query crosses several links of 65 to 180 ms with a handful of small messages, and its p99 is set by
whichever of them is late. Small messages become late in three ways: behind bulk data in the same
connection, after a lost packet, and under TCP's own pacing. Earlier measurements had shown one CUBIC
flow at 0.8 Mbit/s and one BBR flow at 60, at 180 ms and 1% loss.

## Method

Five processes with only the exchange and the query log, one per region of the simulated WAN (100 Mbit/s).
Times run from the send until a small reply arrives, on the 180 ms link, so 180 ms is the floor. Loss is
per direction. Each variant is the same build with one class replaced, and the variants of a table ran at
the same time, once each, on a 32-core machine with a load average of 15 to 40 from other work. Treat
differences under about 10 ms as noise.

## Decisions

**One Netty event loop, 16 connections per pair of nodes.** Two carry control messages, two carry data of
up to 12 KiB, and twelve carry large data in 12 KiB fragments. gRPC was not tried: it multiplexes
everything onto one TCP connection, and offers no way to select the congestion control after the handshake.

**BBR per socket, and striping where it is not allowed.** Milliseconds at 1% loss; medians of 5, and the
worse of 2 for 10 MB:

| | 100 KB | 1 MB | 10 MB |
|---|---|---|---|
| One BBR connection, more added by backlog | 295 | 453 | 1,787 |
| 12 CUBIC connections | 365 | 1,479 | 9,172 |
| One CUBIC connection (earlier measurement) | 720 | 9,700 | 96,000 |

**Small messages are sent twice on a link that has retransmitted in the last two minutes.** The loss of a
message's last packet costs a probe timeout, and everything behind it waits too. At 1% loss:

| | 2 KB p90 | 2 KB p99 | Save p90 | Save p99 | Bytes per query to a voter |
|---|---|---|---|---|---|
| Once | 370 | 589 | 90 | 159 | 850 |
| Twice, on two connections | 184 | 359 | 72 | 77 | 1,728 |

The price is twice the control bytes on lossy links, which is where the 1% budget is tightest. Latency
won. The remaining tail is probably the first loss on a link, which is what turns the copies on; that was
not confirmed. Copying always would remove it, at double the bytes on every link.

**Each long connection is warmed once.** The wrong guess was that an open BBR connection is a warm one. A
burst of 1,000 saves took 204 ms at the median against 71 ms for single ones. BBR paces by the highest
delivery rate that it has seen, and a connection that has carried only heartbeats has seen almost none. It
keeps that estimate while it is application-limited, so five doubling bursts of padding, 16 to 256 KiB,
fix it for the connection's life. Without loss:

| | 10 KB p50 | 400 messages of 2 KB in 1 s, p99 | 1,000 saves in 1 s, p50 |
|---|---|---|---|
| Cold | 214 | 502 | 262 |
| Warmed | 184 | 182 | 86 |

At 1% loss the gain was smaller (210 to 184, and 471 to 358), and the burst of saves did not improve (p99
203 against 315). The warm-up stops when a burst takes three round trips, so it does not fill a slow link.
It costs 0.5 MB per connection and direction, on five connections, at each connect.

**A second BBR connection is added by goodput, not by backlog.** The first rule, one more per 4 MB queued,
started cold connections whose start-up overshoot filled the bottleneck's queue: a 2 KB message during a
20 MB transfer took 307 ms at the median. Adding one only when a connection delivers 2.5 MB per round
trip, near the limit of Linux's send buffer, gave 231 ms with the same time for 10 MB. That run also had
the warm-up, which does not touch this queue.

**Control traffic is one zstd stream per connection.** Messages repeat the SQL of earlier ones, which
compressing each alone cannot use. A save and a final report with 4.3 KB of SQL cost 835 bytes on the wire
together, headers included. An idle link carries 620 bytes a second each way, or 850 with Raft's heartbeats.

**A positional codec instead of Smile.** Jackson needs a deserializer for each map key type, annotations
or mix-ins for sealed interfaces, and treats helper methods such as `getName()` as properties. Reflection
over record components has none of these cases. It was chosen for that, and not timed against Smile.

**Second copies go only to the messages that a query waits for** (`92944d3`). The first rule copied every small
message on a lossy link, including acknowledgements, releases, gossip and probes, while results of 12 to 48 KiB and the
first assignment to meet a loss had no copy. Now an assignment is always copied on a long link, a result of up to 48 KiB
is copied on a lossy one, and background messages never are; they also wait up to 30 ms to share a packet. Two more
changes were in that commit, and their gains were not separated:

- Every 10 s BBR limits a connection to 4 packets for 200 ms and a round trip. A quiet connection now restarts BBR
  every 4 s, which resets that timer.
- A relay had to save 25% of the whole time. It must now save 25% of the transfer time and 5% of the delay, because a
  congested link with 40% more delay never qualified.

Freight at scale 1 without its four heaviest templates, links shifting, 845 queries in 100 s, one run each:

| | p50 ms | p95 ms | p99 ms | WAN MB |
|---|---|---|---|---|
| Before | 204 | 295 | 371 | 20.1 |
| After, with 4.5 MB of link probes from another change | 198 | 272 | 346 | 21.2 |

**Where the WAN bytes go.** The goal is a fifth of Trino's bytes, which is 11.8 MB in 120 s at 8,400 queries an hour.
A build that counted bytes by message type showed that rows were a sixth of the total. MB in 120 s, 293 queries, links
shifting, one run each. Control messages are counted before the connection compresses them:

| | `3a02746` | `fdc5e35` | Change |
|---|---|---|---|
| On the wire, with headers and second copies | 13.9 | 11.5 | |
| Link probes | 5.1 | 3.3 | A sentinel is one packet ([link model](cost-link-model.md)) |
| Rows | 2.4 | 1.9 | Other plans |
| Load and work gossip | 1.3 | 0.6 | A work estimate is shared only after it has moved by 10%, or after 32 samples |
| Raft | 1.4 | 1.4 | |
| Assignments and reports | 1.1 | 1.1 | |

The second build also sends a periodic status in the heartbeat's packet, and always copies a result of up to two
packets: a link between two other regions carries so few packets that a query is often the first to meet its loss. In
four such runs, 0.1% of 4,997 results of that size were over 0.6 round trips late. For 24 to 48 kB on a congested link it
was 3 of 13. Parity packets for larger results were not built: they would help about one query in a thousand.

## Failure detection

Heartbeats go four times a second and carry the nodes that the sender does not hear. A node is down only
if no node that we hear hears it, so one dark or congested link cannot start a takeover. Silence is counted
in the local timer's ticks, so a process that resumes from a pause does not declare everyone else dead.

## A bug worth remembering

Switching a connection to the compressed stream after the greeting removed Netty's frame decoder, which
forwards its remaining bytes synchronously. A heartbeat in the same packet as the greeting then arrived
before the handler knew its link. Reconnecting hid the fault from the tests; only the log showed it.

## Deaf nodes

A node whose incoming packets were dropped was taken over only after 7.9 s. Its heartbeats kept arriving, because a warm
connection has a large window, until it closed its connections after 6 s. Those heartbeats say that it hears no node, so
such a node now counts as down.
