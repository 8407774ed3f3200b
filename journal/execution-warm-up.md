# Execution: a node's own time right after it starts

## Problem
At 3,000 queries an hour a node sees less than one query a second, so the JVM's default thresholds (200 calls before the first
compilation) leave the query path interpreted for minutes. `EXPLAIN ANALYZE` showed the first stage starting 10 to 14 ms after
arrival even after a 400-query warm-up.

## Method
One node, no WAN, a four-source key lookup with random keys, one after another through psql. Median milliseconds by position since
the start, including the commit to the log. One run each, on a machine with a load average of 40 to 140 on 32 cores, so only large
differences count.

| Variant | First | 2-10 | 11-50 | 51-150 | 151-400 | 401-1000 |
|---|---|---|---|---|---|---|
| Defaults | 684 | 62 | 33 | 19 | 18 | 13 |
| Defaults, second run | 779 | 60 | 56 | 37 | 24 | 14 |
| Compile after 10 calls, alone | 841 | 56 | 21 | 16 | 13 | 13 |
| Warm-up, alone | 281 | 21 | 22 | 17 | 13 | 11 |
| Both | 385 | 24 | 16 | 14 | 14 | 11 |

## Decision
Both. The thresholds do nothing for the first queries, whose time is class loading and the linking of lambdas and records; the
warm-up does little for code that only real queries reach.

The warm-up plans 60 queries over the first columns of random tables and passes generated rows between the nodes, for at most 5 s.
Running real queries would also warm the gateway and the wire protocol, which is the 300 ms that remain, but it would load the
sources and fill the query log with queries that nobody sent. An ahead-of-time cache was [measured later](scale-bursts.md#start-up)
and rejected.
