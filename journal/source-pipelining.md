# Slots, and several statements on one connection

## Problem
With one statement on a connection at a time, 17 worker connections and a 180 ms round trip allow 94
statements a second, however cheap they are. A burst of 200 queries with two lookups each took 4.6 s,
while the source needed about 0.2 s of CPU. The first guess, that one round trip for each statement
was all the central layout needed, was wrong.

## Options
- More connections: `max_connections` is the operator's limit.
- Merge statements of the same shape into one: needs a rewrite for each shape, and makes queries share
  errors and timeouts. Not built.
- **Send up to 8 short statements down one connection without waiting.** Chosen. It starts only when no
  connection is idle, for statements expected to take under an eighth of the round trip.

| 180 ms, two dependent statements for each query | One at a time | Pipelined |
|---|---|---|
| 200 queries at once | 4,601 ms | 1,102 ms |
| 200 over one second | 4,635 ms | 1,385 ms |
| 1,000 at once | 21,800 ms | 3,134 ms |

(One run each, delaying TCP proxy, shared machine.)

A statement that fails, is aborted or was underestimated affects those behind it. They have read
nothing yet, so they are sent again on a connection of their own: at once after an error, and after
1 s behind a statement that turned out long.

## The most used connection first
The pool reused the connection that was released last. `ss` at a source 180 ms away showed congestion
windows from 14 to 1,014 segments in one pool, so a result of 130 kB took one round trip or four, by
chance. The pool now takes the idle connection that has received the most bytes. Central layout, freight
at scale 1, links shifting, 423 queries, one run each: p97 fell from 905 to 727 ms and p99 from 1,320 to
1,128 ms, while p95 (576, 594) did not change and the maximum rose from 2.1 to 3.2 s.

## A trailing Sync against tail losses
In the central layout, lookups of 20 rows took 800 ms on a lossy link of 185 ms. A request and its result
are one or two packets each. When the only packet in flight is lost, Linux waits two round trips and
200 ms before it probes. If a later packet arrives, it retransmits after about one round trip.

The source's stack cannot be configured, but it can be made to send that later packet. Each pipeline to a
distant server is followed by a second Sync in a packet of its own, which protects the request, and the
server's extra ReadyForQuery protects the result. Nobody waits for that answer; the next read skips it.
Sending the statement twice would also work, at twice the source's CPU, and was not built.

Same set-up, 633 queries, one run each. The first columns count statements of under 100 rows on a congested link:

| | Statements | Over 0.7 round trips late | Over 1.8 | Query p95 ms | p97 | p99 |
|---|---|---|---|---|---|---|
| Without | 565 | 24 | 13 | 624 | 828 | 1,019 |
| With | 562 | 27 | 3 | 521 | 676 | 1,115 |

The p99 did not improve: it consists of results of 100 kB and more.

## Slots count work, not round trips
A limit of 2 slots on a loaded server 180 ms away would allow 11 statements a second and leave the
server idle. So a statement weighs `idle / (idle + round trip)` of a slot. In a region that is nearly
1, and the limit is the usual one.

## Cancelling by closing the socket
A cancel request travels on a new connection. It can overtake the statement and do nothing, or arrive
late and hit the next one, and it costs 2 or more round trips. Closing the socket has neither race;
with `client_connection_check_interval = 100ms` the backend exits by itself. It costs a new
connection, so a statement first gets one round trip plus 50 ms to finish.

| Worst of 5 | Loopback | 180 ms |
|---|---|---|
| Cancel until no statement or transaction is left | 148 ms | 449 ms |
| Another session's LOCK TABLE behind our scan | 284 ms | 632 ms |

## Effect on a source's own transactions
One source on its own core ran 100 local transactions a second, timed on its clock from their scheduled
start, in alternate 20 s windows without and with 3,000 freight queries an hour. Their p99 was 5.7 and
6.0 ms, 4.9 and 5.6 ms, and 4.2 and 4.8 ms: 4 to 15% worse. This is weak evidence. The machine was
shared, probes ran in both windows, and at scale 0.1 the queries used only about 1% of that core.

## Thresholds in 0.2.0

From 10 ms of round trip, up to 8 short statements share a connection. From 20 ms, a large indexed key lookup is
[split](source-splitting.md) over up to 8 idle connections.
