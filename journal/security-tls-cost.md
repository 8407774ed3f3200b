# What TLS costs on the main job

The first plan was three alternating pairs of steady runs, five nodes and 10 sources at scale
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

## On a quiet machine

Passwords and TLS, for clients and between nodes but not to the sources, leave the median unchanged. Three
alternating runs of 227 queries each, on 20 cores:

| | p50 s | p99 s |
|---|---|---|
| Without | 0.209, 0.210, 0.215 | 0.302, 0.297, 0.338 |
| With | 0.211, 0.208, 0.208 | 0.329, 0.304, 0.389 |

```sh
bin/crosswind-testbed benchmark --congestion-control bbr --scenario steady --scale 0.3 --rate 30000 \
  --duration-s 30 --warmup-s 15 --engine regional,regional:secure=true
```
