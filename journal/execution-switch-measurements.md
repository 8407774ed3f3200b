# Plan switches under the text planner

These runs predate the [optimizer on the algebra](optimizer.md). The triggers and the switching rule are unchanged since.

Every answer was checked, and none was wrong. The machine had 32 AMD EPYC cores, divided among up to five testbeds.

## Cliff

Every 12 s, just after a heavy query starts, a link of us-east drops to 2% of its bandwidth or loses every packet, or a source becomes
12 times slower, for 10 s. Regional, commit `56ee040`, 5 cores for the nodes and 2 for the sources, 532 queries in each row:

```sh
JAVA_OPTS=-Xmx2g bin/crosswind-testbed benchmark --congestion-control bbr --scale 0.5 --warmup-s 30 --scenario cliff --rate 8400 \
  --duration-s 72 --seed 1,2,3 --engine regional,regional:live_costs=false:reoptimization=false
```

| `live_costs` | `reoptimization` | p99 slowdown, pooled | Seeds 1, 2, 3 | Slowest query, s |
|---|---|---|---|---|
| on | on | **2.33** | 3.56, 2.08, 2.07 | 0.9 |
| off | on | 2.34 | 2.91, 2.06, 3.26 | 1.8 |
| on | off | 2.78 | 41.1, 2.11, 41.0 | 11.3 |
| off | off | 45.2 | 45.1, 45.1, 46.0 | 18.5 |

The gain is 19x; the goal is 3x. Nearly all of it comes from routing around the dark link, for which a static plan waits 10 s.
`live_costs` alone protects the queries that start after the collapse. Those in flight, about 1%, need `reoptimization`.

## Cost

The same set-up with `--scenario shifting,steady --rate 20000 --duration-s 100`, one run of 582 queries each:

| Figure | Measured | Goal |
|---|---|---|
| Steady p50 with `reoptimization` on and off | 0.194 s and 0.196 s | Under 2% more |
| Abandoned bytes and source time, shifting | None, because no query switched | Under 2% |
| The same in the cliff scenario | 0.00% and 0.94% | |
| Review time in the steady, shifting and cliff runs: mean | 1.4, 2.9 and 1.8 ms | |
| Review time: upper bound of p99 | 5.6, 28 and 14 ms | 5 ms, missed |

The runs had 21, 35 and 78 reviews, so their p99 is the slowest one. Reviews are too rare for the JVM to compile all of their code.

## Wrong guesses

`bin/crosswind-testbed switches --replica --length SECONDS --layout LAYOUT` disturbs the server that a query reads, or its links, early
(15% into the query) or late (60%). *Known* is a query that starts when the conditions or row counts are already known. The goal is 1.3
times that plus 0.5 s, and misses are bold. A recovery's known time also includes the wait for it, which the table omits. Seconds, one run each,
on 4 or 5 cores with `JAVA_OPTS=-XX:TieredStopAtLevel=1`.

| With a replica: early, late / known | 1 s, regional | 1 s, central | 10 s, regional | 10 s, central | 2 min, regional |
|---|---|---|---|---|---|
| Source 4x slower | 1.6, 1.5 / 1.0 | 1.6, 1.1 / 0.9 | 12.0, **16.5** / 9.8 | **17.7**, 11.5 / 12.3 | 117, **171** / 112 |
| Source 12x slower | **2.2**, 1.7 / 0.9 | 1.6, **1.9** / 0.9 | 11.9, **16.8** / 10.3 | **13.6**, **14.1** / 9.4 | 121, **166** / 99 |
| Source 4x slower for a tenth of the query | **1.5**, 1.2 / 0.7 | **1.9**, 1.1 / 0.8 | 11.4, 10.5 / 9.2 | **15.7**, 9.3 / 8.2 | |
| Slow source recovers | **2.1**, 1.9 / 1.0 | 2.0, 2.0 / 1.1 | **16.0**, 15.5 / 8.9 | 11.9, 18.8 / 9.2 | 140, 236 / 107 |
| Backends stop | **2.5**, **2.4** / 0.7 | **2.2**, **2.1** / 0.8 | **20.0**, **20.4** / 9.2 | | |
| Link drops to 2% | 2.2, 2.7 / 1.7 | **3.0**, **2.6** / 1.5 | 15.1, 15.1 / 12.7 | | |
| Link loses 2% | 1.0, 1.0 / 1.3 | 2.9, 1.4 / 2.2 | | | |
| Link goes dark | **2.4**, 1.4 / 0.9 | 4.0, **7.2** / 3.0 | | | |
| Rows underestimated 100x | 1.5 / 1.1 | 1.3 / 1.1 | | | |
| Rows overestimated | 0.2 / 0.2 | 0.1 / 0.1 | | | |
| Few keys arrive during a scan | 2.1 / 2.1 | 2.1 / 2.0 | | | |
| Empty input beside a scan | 0.1 / 0.1 | 0.1 / 0.0 | | | |
| Hot key | **2.3** / 1.1 | 2.1 / 1.6 | | | |

The commit is `56ee040`, except for 10 s, regional (just after `a93a175`), and for 10 s, central and the central dark link (`fd7beec`).

Without a replica, no plan avoids a slow source, or a collapsed link in the central layout, so staying is right. A 10 s query (regional,
`fd7beec`) made no switch. Its times, against those with `reoptimization` off: at 4x, 18.9 and 17.8 early, 12.7 and 13.5 late; at 12x, 41.7
and 41.3 early, **28.2** and 19.0 late.

**Long transfers over very slow links are erratic.** The 2 min link cases (regional, no replica) move 38 MB over links of 4 Mbit/s, which
needs 77 s on one link. Undisturbed, three runs took 61, 116 and 171 s, and with 2% loss 104 s. With two links dark the query did not finish
in 200 s. With two links at 2%, which is 80 kbit/s, it did not finish in 400 s, and one run gave up a node and started again.

| Miss | Cause |
|---|---|
| A late slowdown | A snapshot cannot move, so the other copy starts from the beginning. These runs are within the goal of a plan that is told of the event when it happens. |
| Queries of 1 s | A change takes 0.4 to 1 s to detect, and a dark path to a distant server up to 3 s. |
| An early slowdown of a 10 s query, central | A move takes about 1 s to detect and confirm, and is lost time if the load then ends. One query at 4x did not move. |
| Stopped backends | They look like excess work until the statement has taken 1.5 times its estimate. |
| Hot key | The first plan's finished statement is kept, and its shape allows no faster remainder. |

In the sources' statement logs of the 1 s runs with a replica, none of 203 completed chunks had completed before at the same server.
30 had completed at the other copy, before a move or beside a hedge.
