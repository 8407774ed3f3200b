# Late fetch, gateway filters and skewed lookups

## Problem

Three cases were left by the [reductions](planner-reductions.md):

- A source with no useful index scans its table anyway, yet it waited for the keys and parsed them.
- A top-N over a join moved the wide columns of every row, to keep N of them.
- Only the largest partition's statistics were read. A customer that is frequent in another partition was
  underestimated a thousandfold, and its query switched plans twice.

## Decisions

**Late fetch is a rewrite of the query, not a new operator.** The block becomes a materialized `WITH` query over its
narrow columns and a second block filtered by `key IN (SELECT key FROM first)`. The ordinary reductions then fetch by
key. The filter keeps a superset, so the key need not be unique across partitions. Both forms are searched, and cost
decides, because the second fetch adds a round trip.

**A gateway filter is a placement of an existing reduction.** For each source step above 5 ms, the evaluator compares
three options for its largest key set: at the source, an exact set at the gateway, or a Bloom filter at the gateway. No
new safety rule is needed beyond byte equality: a reduction is optional, so false positives are harmless.

**Wrong guess.** The first estimate charged one false-positive rate. A row is tested against one filter for each node
that has keys, so five nodes pass five times as many. The estimate now counts each filter.

**The objective prices unseen loss.** A quiet link carries too few segments to show a loss rate of 0.2%, so plans
shipped hundreds of kilobytes to save a few milliseconds. Each segment now costs 0.2% of a round trip in the
objective, but not in the estimate, because a loss moves the tail and not the median.

## Each rewrite's own gain

No freight template needs these rewrites, so the queries were written for them. Freight at scale 1, regional, undisturbed
links, sources and nodes on five cores. Four executions each, alternated with `crosswind.disabled_rewrites`:

| Query | On: ms | kB of rows | Off: ms | kB of rows |
|---|---|---|---|---|
| `late_fetch`: top 10 of a three-way join by a computed key, with wide columns | 2,485 to 2,995 | 1,862 to 5,505 | 2,210 to 3,497 | 4,974 to 5,798 |
| `gateway_filter`: 37,000 shipments in sa joined to 28,000 orders in apac by timestamp | 308 to 338 | 387 | 250 to 284 | 504 |
| `gateway_filter`: 65,000 invoices joined to the same orders by key | 334 to 366 | 166 to 188 | 280 to 332 | 181 |

On fast links neither saves time. Late fetch sends a third of the bytes once its estimates have settled. The gateway
filter costs 50 ms, which the objective accepts for fewer bytes and less risk of a loss. In the last row that is a
mistake: the invoices compress to 47 kB, and the planner applies one compression ratio to all columns. An estimate for
each column was not built.

## Skewed lookups

A lookup is estimated from its busiest partition when the value's frequencies differ by a factor of 4. It took three
more steps until that helped. `customer_monthly_trend` for the largest customer reads 10,166 orders from one partition
(freight, scale 1, regional, one execution each):

| Version | Estimated rows | ms |
|---|---|---|
| Skew only if the value is missing from some partition's most common values. This customer is in all five lists. | 33 to 140 | 386 |
| Frequencies are compared, and a run-time key on the partition column no longer divides the estimate | 582 | 441 |
| The other partitions learn under a shape of their own. Their empty results had outvoted the busiest one 4 to 1. | 10,195 | 270 |

The underestimate cost a round trip, because the next stage's worker held its unexpected keys for the coordinator's
review. It also left a join of 10,000 rows to the private PostgreSQL.

## Two small rewrites

**Java joins when only the build side is large.** Operators were tried only for an inner input of 5,000 rows. In
`carrier_claim_rate`, 27,100 rows on the nullable side went to the private PostgreSQL, which made a plan with a fourth
WAN hop look about as good. Six executions took 243 to 434 ms before (two at a time, on five cores) and 279 to 283 ms after.

**Implied equalities.** With `o.branch = 'x'` copied to `s.branch`, the join condition `s.branch = o.branch` still made
both sources send the column. It is now removed. Between nodes a dictionary had made that column almost free; from a
distant source it was a quarter of each row of `branch_lane_margin`. Its gain in time was not measured alone.
