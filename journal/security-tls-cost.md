# What TLS costs on the main job

Not settled. The plan was three alternating pairs of steady runs, five nodes and 10 sources at scale
0.1, 7,200 queries an hour for 25 s, with the C1 compiler only. Everything shared 3 cores of a
machine whose load average moved between 110 and 290.

The first attempt failed every secure query: a secured cluster verifies TLS to sources beyond
loopback, and the testbed's sources have none. The getting-started guide had the same gap, which a
trial on loopback had not shown.

The second attempt completed one pair before the machine was too loaded to start a cluster:

| Run | Queries, all correct | p50 | p99 | Node CPU |
|---|---|---|---|---|
| TLS and passwords | 54 | 0.273 s | 0.462 s | 18.5 s |
| Neither | 54 | 0.681 s | 2.407 s | 23.7 s |

The secure run being faster shows only that the machine's load decided the result. The first
attempt's three plain runs, of 30 s each, had a p50 of 0.217, 0.249 and 0.353 s. A quiet machine is
needed.
