# The freight benchmark's last full record

These figures are those of release 0.1.0, on the benchmark that [the generator](benchmark-query-generator.md) replaced as the default. Add `--workload freight` to its commands.

## Summary

Against Trino 476, the better peer at every percentile, in its best runs:

| Measure | Goal | Measured |
|---|---|---|
| Shifting, regional: p99 slowdown | 10x better | 8.7x; by seed 7.2x, 10.5x and 9.5x. **Missed.** |
| Shifting, regional: median | 4x | 4.9x |
| Shifting, central: p99 slowdown | 3x | 3.4x; by seed 3.3x, 3.5x and 3.2x |
| Shifting, central: median | 2x | 4.3x |
| Steady median | Within 1.5x of the ideal | 1.1x |
| Steady templates | Within 3x of the roofline, and faster than both peers | At most 2.3x; all are faster |
| Burst of 200: p99 | 5x | 20x in the worst of three runs |
| WAN bytes, regional | 20% of Trino's | 26% shifting, 23% steady. **Missed.** |
| Source CPU, steady | No more than Trino's | 82% |

The pooled ratios use Trino's middle seed. The regional runs had the machine to themselves and those of Trino did not.
Alone, Trino was no faster on that seed; the others were not repeated.

## Method

| Item | Setting |
|---|---|
| Data | Freight, scale 1 (11 million rows), 20 one-core PostgreSQL 15 sources, no replicas |
| Queries | 30 templates with Zipf parameters, Poisson arrivals, JDBC clients in us-east. One seed gives every engine the same trace. |
| WAN | Five regions, 65 to 180 ms apart, 100 Mbit/s per direction, BBR unless noted |
| Shifting | Each source is 4x slower 20% of the time. Each link is congested 30% of the time: 5 to 25% of its bandwidth, up to 50% more delay, up to 1% loss. Episodes last 5 to 25 s. |
| Ideal | One uncongested round trip to the farthest region needed, plus the time on one PostgreSQL |
| Roofline | That round trip, plus the largest of: the compressed answer on that link, the PostgreSQL time divided among the sources needed, and formatting the answer on one core |
| Machine | 32 AMD EPYC cores. An engine has 8 of them: Trino with a 16 GB heap, or all Crosswind nodes with 2 GB each. |
| Commit | `e6149a1`, unless a row names another. Each row is one run. |

The column **Sharing** says what else ran on the machine. Another testbed's slowed source halves the speed of the source
that shares its core, which lengthens the tail.

| Sharing | Meaning |
|---|---|
| none | One testbed, with a core for each source |
| sources | Three to five testbeds shared the sources' cores. Trino kept its 8 cores; Crosswind clusters shared theirs. |
| all | Four testbeds, and three Trino servers on 12 cores |

## Shifting conditions

8,400 queries an hour for 300 s.

| Engine | Sharing | Seed | Queries | p50 s | p99 s | p99 slowdown | WAN MB | Engine CPU s |
|---|---|---|---|---|---|---|---|---|
| Crosswind, regional | none | 1 | 676 | 0.199 | 0.55 | 2.11 | 40 | 148 |
| | | 2 | 710 | 0.196 | 0.32 | 1.27 | 37 | 117 |
| | | 3 | 697 | 0.199 | 0.39 | 1.48 | 39 | 132 |
| | | pooled | 2,083 | 0.198 | 0.45 | **1.62** | 116 | 397 |
| Crosswind, central | sources | 1 | 676 | 0.233 | 1.20 | 4.61 | 109 | 112 |
| | | 2 | 710 | 0.209 | 0.96 | 3.83 | 115 | 112 |
| | | 3 | 697 | 0.250 | 1.61 | 4.48 | 88 | 109 |
| | | pooled | 2,083 | 0.229 | 1.18 | **4.15** | 312 | 332 |
| Crosswind `67898fc`, regional | sources | pooled | 2,083 | 0.219 | 0.63 | 2.32 | 116 | 541 |
| Crosswind `67898fc`, central | sources | 1 | 676 | 0.220 | 1.62 | 5.38 | 87 | 148 |
| Tag `baseline`, regional | sources | 1 | 676 | 0.209 | 0.67 | 2.28 | 161 | 156 |
| Trino 476 | sources | 1 | 676 | 0.963 | 4.19 | 15.26 | 148 | 455 |
| | | 2 | 710 | 0.978 | 3.35 | 13.39 | 152 | 431 |
| | | 3 | 697 | 0.983 | 3.65 | 14.12 | 145 | 410 |
| Trino 476 | none | 3 | 697 | 0.984 | 3.66 | 14.33 | 145 | 403 |
| Trino 476 | all | 1 | 676 | 1.024 | 5.00 | 19.99 | 148 | 458 |
| Trino 476, CUBIC | all | 1 | 676 | 1.051 | 4.93 | 18.27 | 148 | 460 |
| Ideal | | 1 | 676 | 0.181 | | 1.25 | | |

postgres_fdw 15 ran at 3,000 queries an hour, on a busy machine. Its median was 5.7 s under BBR and 6.0 s under CUBIC, and
6 of 256 queries timed out under BBR, so its p99 slowdown is 240.

![Slowdown by percentile](plots/slowdown.svg)

A slowdown of 1.41 would be 10x. `segment_profitability_report`, 0.5% of the mix, exceeds that even on undisturbed links:
it needs three dependent WAN hops, with tens of thousands of keys at each. It is 14 of the 20 slowest regional queries. The
machine's host also delayed the run of seeds 1 and 2, by 379 core-seconds against 1 for seed 3.

Rows are a small part of the WAN bytes; [the journal](exchange-transport.md) has the rest by message type.

### Against `baseline`

The two commits ran alternately and alone on the machine, with `benchmark --congestion-control bbr --scale 0.5 --rate 30000
--duration-s 40 --warmup-s 15`. A run has 357 queries, so only three lie above its p99.

| Commit | p50 s | p99 slowdown |
|---|---|---|
| `baseline` (`18a81c0`) | 0.206, 0.208, 0.205 | 2.64, 1.85, 2.00 |
| `73c4c36` | 0.198, 0.197, 0.197 | 1.49, 1.57, 1.72 |

## Steady conditions

Crosswind ran `fd7beec` in the regional layout, with the whole testbed on 5 cores of a busy machine. The peers' sharing was *all*.

| Engine | Queries an hour | Seed | Queries | p50 s | p99 s | p99 slowdown | WAN MB | Source CPU s |
|---|---|---|---|---|---|---|---|---|
| Crosswind | 8,400 | 1 | 676 | 0.202 | 0.37 | 1.35 | 34 | 60 |
| | | 2 | 710 | 0.200 | 0.30 | 1.18 | 32 | 60 |
| | | 3 | 697 | 0.199 | 0.33 | 1.25 | 29 | 55 |
| Ideal | | pooled | 2,083 | 0.181 | 0.29 | 1.17 | | |
| Trino 476 | 8,400 | 1 | 676 | 0.993 | 4.33 | 17.33 | 148 | 74 |
| postgres_fdw 15 (6 failures) | 4,500 | 1 | 365 | 4.894 | 60 | 240 | 1,533 | 60 |

These templates are furthest from their rooflines: `segment_profitability_report` (2.3x), `global_revenue_report` (1.9x),
`uninvoiced_orders` (1.8x) and `late_priority_shipments` (1.7x). The roofline counts no dependent hop and no intermediate rows.
[The chart's data](plots/templates.csv) has each median; postgres_fdw's trace had no `global_revenue_report`.

![Median latency of each template](plots/templates.svg)

## Burst of 200 queries in one second

| Engine | Sharing | p50 s | p99 s |
|---|---|---|---|
| Crosswind, regional, seeds 1, 2 and 3 | none | 0.22, 0.20, 0.20 | 0.58, 0.29, 0.28 |
| Crosswind `67898fc`, regional | sources | 1.05 | 2.45 |
| Crosswind `f5188da`, central | sources | 0.25 | 0.80 |
| Trino 476 | sources | 6.49 | 11.94 |

## Export of 10.5 million rows

```sh
bin/crosswind-testbed export --congestion-control bbr [--layout single_node]
```

Ten sources in five regions, links of 100 Mbit/s and 1 GB of heap per node; every row is checked. The limit is the longer of the
busiest link's bytes at its capacity and the busiest source's CPU time. The goal is 80% of it. Seconds, three runs each:

| Layout | Limit | Wire protocol, raw client | JDBC | HTTP, all pages | Of which the query |
|---|---|---|---|---|---|
| One node (`74944ba`, all on 4 cores of a busy machine) | 11.9 | 12.6, 13.0, 13.1 (90 to 94%) | 15.1, 15.2, 13.7 | 17.2, 16.1, 17.4 (68 to 74%) | 13.2, 12.7, 14.1 |
| Regional (`ff40cb5`, 24 cores) | 0.75; HTTP 1.8 to 2.3 | 2.2, 2.7, 2.8 (27 to 33%) | 5.8, 6.3, 5.5 | 6.6, 6.7, 7.4 (24 to 35%) | 3.9, 3.6, 3.8 |
| Regional (`38b45b4`, all on 4 cores of a busy machine, one run) | 1.6; HTTP 2.4 | 9.8 | 15.6 | 12.1 | 8.2 |

Gateways compress these rows about 16 times, so the regional layout is not bound by its WAN links. All 740 MB of text then reach the
client through one connection, which takes at least 1.1 s in the simulated network. HTTP pages can be read only after the
result has a second copy in another region, so the download does not overlap the query. JDBC is bound by the client's parsing.

## Crosswind's own time

A lookup that joins four sources, on one node without a WAN, sent by `psql` with a new key each time (`ff40cb5`;
`up --no-wan --sources 20 --scale 0.02 --layout single_node`, with 4 cores for the node). These are whole response times, with the
sources' work and the save; the goal is 10 ms without them.

| Queries since the start | 1 to 300 | 301 to 1,000 | 1,001 to 3,000 | 3,001 to 6,000 |
|---|---|---|---|---|
| p50 ms | 7.4 | 9.2 | 5.8 | 4.4 |
| p99 ms | 22.5 | 29.6 | 15.1 | 11.4 |

## Schemas that the planner was not tuned on

The metering workload has uuid, text, `char(n)`, composite and expression keys, no index on its large tables, no declared partition
column and no replicas. Each query runs alone in the regional layout, through each interface in turn, and every answer is checked.

```sh
bin/crosswind-testbed verify --time --wan --congestion-control bbr --layout regional \
  --workload metering --sources 9 --scale 1 --instances 3      # or tpch or tpcds, with --sources 5
```

Median and maximum in seconds. Rows marked * are from `de254d0` with the whole testbed on 4 cores of a busy machine, and the others
from `ff40cb5` with 6 to 10 cores of an idle one.

| Workload | Queries | One PostgreSQL, no WAN | JDBC | `psql` | HTTP |
|---|---|---|---|---|---|
| Metering, 0.6 million readings | 45 | 0.05, 0.11 | 0.23, 0.39 | 0.30, 0.52 | 0.39, 0.78 |
| Metering, 6 million readings | 27 | 0.37, 0.67 | 0.37, 0.88 | 0.42, 0.67 | 0.54, 0.97 |
| Metering, 0.6 million * | 27 | 0.05, 0.14 | 0.25, 0.44 | 0.34, 0.49 | 0.43, 0.79 |
| Metering, 6 million * | 27 | 0.41, 0.82 | 0.41, 2.20 | 0.53, 1.33 | 0.58, 1.61 |
| TPC-H, scale 0.05 | 22 | 0.05, 0.39 | 0.32, 0.69 | 0.36, 1.19 | 0.48, 0.96 |
| TPC-H, scale 0.5 | 22 | 0.44, 3.00 | 0.52, 1.55 | 0.55, 1.45 | 0.64, 1.57 |
| TPC-DS, scale 0.02 * | 100 | 0.04, 6.77 | 0.31, 1.32 | 0.39, 1.46 | 0.47, 2.24 |
| TPC-DS, scale 0.2 * | 100 | 0.13, 8.61 | 0.38, 2.50 | 0.44, 2.56 | 0.52, 2.64 |

TPC-DS needs a build with `-Pdifferential`. Its queries 4, 11 and 74 were left out to shorten the runs, and a few of the
100 raise the same error on both sides. Its largest gap is query 78, with 2.0 s against 0.47 s.

The farthest region is 0.18 s away. `psql` includes starting a process and connecting. HTTP waits for the result's second copy and
then for the commit of its final state, which are two more round trips of 65 ms.

## Commands

```sh
make build
mvn dependency:copy -Dartifact=io.trino:trino-server:476:tar.gz -DoutputDirectory=/tmp
tar -C /tmp -xzf /tmp/trino-server-476.tar.gz     # Trino also needs /usr/sbin/pgbouncer

export JAVA_OPTS=-Xmx2g
run() { bin/crosswind-testbed benchmark --source-cores 0-19 --engine-cores 24-31 "$@"; }
trace='--rate 8400 --duration-s 300'
trino='--warmup-s 100 --engine trino:home=/tmp/trino-server-476'
run --congestion-control bbr $trace --seed 1,2,3 --engine regional,central
run --congestion-control bbr $trace --seed 1,2,3 $trino
run --congestion-control cubic $trace $trino
run --congestion-control bbr $trace --scenario steady                # also with $trino
run --congestion-control bbr --rate 4500 --duration-s 280 --scenario steady --engine postgres_fdw
run --congestion-control bbr --rate 8400 --duration-s 6 --scenario herd --seed 1,2,3
run --scenario serial --explain                     # WAN bytes, CPU and EXPLAIN ANALYZE of each template
run --engine regional:home=../baseline:name=baseline    # another built checkout
bin/crosswind-testbed plot journal/plots/slowdown.csv --title 'Slowdown' --output journal/plots/slowdown.svg
```

Each run writes its queries, latencies and estimates as JSON to `target/benchmark`, with the CSV files that `plot` draws.
[The journal](benchmark-peers.md) explains how the peers are tuned.
