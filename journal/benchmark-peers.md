# Making the comparison with Trino and postgres_fdw fair

A speed-up over a badly configured peer means nothing, so the peers were profiled before Crosswind
answered its first query. All runs below use the freight workload at scale 1 on 20 sources with BBR,
on a shared 32-core machine, once each.

## Trino 476

The first configuration had table statistics, cached metadata, large dynamic filters and PgBouncer.
On a steady trace of 161 queries at 6,000 an hour:

| Variant | p50 s | p99 s | WAN MB | Trino CPU s |
|---|---|---|---|---|
| First configuration | 1.61 | 8.4 | 40 | 131 |
| `statistics.enabled=false` | 3.88 | 43.9 | 3,791 | 421 |
| `dynamic-filtering.wait-timeout=300ms` | 1.63 | 9.1 | 607 | 154 |

Trino's own timeline put 0.4 to 2 s of each query in planning, in multiples of a round trip.

**Wrong guess.** We assumed that the statistics cache missed for each new literal, which is why the
second variant exists. A source's statement log showed no statistics query at all. It showed
`SET DateStyle...` from PgBouncer and then `SET application_name` from the driver on every
connection, and Trino opens the connections of a plan one after another.

`assumeMinServerVersion=15` moves the application name into the startup packet. On
`customer_open_invoices` at scale 0.05, the median went from 1,561 ms (8 queries) to 397 ms (4
queries). The benchmark uses this setting. Without the statement log, Crosswind would have been
credited with that factor.

**A second bias, found by changing the rate.** On a quiet machine under shifting conditions, Trino's
median was 1.10 s at 3,000 queries an hour and 1.58 s at 8,400, with its 8 cores 19% busy. Trino
discards a connection after each scan, and we suspected that one PgBouncer could not replace them
fast enough over long links. Eight PgBouncer processes on one port, on the same trace of 676 queries:

| Pool | p50 s | p99 s | p99 slowdown |
|---|---|---|---|
| One process, BBR | 1.58 | 6.9 | 27.6 |
| One process, CUBIC | 1.54 | 8.7 | 34.7 |
| Eight processes, BBR | 0.96 | 4.2 | 15.3 |

With the first pool, Crosswind would have appeared 11x better instead of 6x. The same change lowered
`query.max-concurrent-queries` from 1,000 to 32: at 1,000, 532 of 552 queries of the herd scenario
failed; at 32, a burst of 200 ends without a failure, with a p99 of 11.9 s.

**A third bias: other testbeds on the machine.** Three Trino servers that shared 12 cores, each allowed 8, had a p99
slowdown of 20.0 under BBR, 18.3 under CUBIC and 17.3 on the steady trace. With 8 cores of its own, the same trace under
BBR had given 15.3. The comparison uses the better runs. Congestion control no longer matters to Trino here, probably
because each scan gets a new connection, which is in slow start under either algorithm.

## postgres_fdw 15

It uses list-partitioned foreign tables, remote estimates, asynchronous appends, parallel commit, a
fetch size of 50,000, per-link costs and 64 pooled sessions. `ANALYZE` on a foreign table fetches
every row, so the benchmark removes the links' delay and cap while it runs. The server has no CPU
limit. Its median was 4.4 s on a steady trace, so it was not tuned further: Trino is the better peer
at every percentile.

## What the harness had to get right

- **Reference times come after the trace.** Only accepted queries need them, which matters under
  overload, and the reference is then idle. Each is the faster of two executions, because a slow
  reference would make the slowdown look better.
- **Row order.** Sorting both answers would hide a wrong `ORDER BY`; comparing them in order would
  report legal ties. The comparator reads the outermost `ORDER BY`, requires the same sequence of
  sort keys, and compares the rows as multisets.
- **WAN bytes per template** cannot be attributed while queries overlap, so the `serial` scenario
  runs one query at a time. Subtracting the idle rate was tried and gave negative figures: the
  first cluster sent 353 kB/s while idle, unevenly. The idle rate now has a row of its own.
- **TPC-DS queries.** The generator's artifact has none. `net.hydromatic:tpcds` leaves many
  parameters unsubstituted (`distmember(fips_county, [COUNTY], 3)`), so most queries would return no
  rows. Spark's test jar has all 103 statements with valid parameters.
