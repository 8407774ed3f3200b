# Rooflines and critical paths in the benchmark

## Problem

The benchmark showed that a query was slow, but neither where its time went nor how far it was from a physical bound.
The *ideal* (one round trip plus the time on one PostgreSQL) is not a bound: partitions run in parallel and beat it.

## Options

| Option | Outcome |
|---|---|
| Derive the bound from the engine's plan | Not built. A bad plan would raise its own bound, and the peers have no such plan. |
| Derive it from the data placement and the reference's answer | Chosen. It is the same for every engine. |

The roofline has four terms: the round trip to the farthest region needed, the compressed answer on that link, the
reference's time divided by the sources needed, and the answer's text at 150 MB/s on one core. It counts no
intermediate rows and no dependent hop, so a join across regions cannot reach it.

## What the first critical paths showed

Earlier runs shared the sources' cores with other testbeds. Alone on the machine, `c75dff1` had a p99 slowdown of 1.78
over 606 queries where 2.32 had been recorded, so an unknown part of the later gain to 1.62 is the method and not the code.

For the slowest 3% of the queries, the benchmark reads each report's critical path and splits it into propagation,
transfer, source and node time.
