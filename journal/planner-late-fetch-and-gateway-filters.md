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

**A lookup is estimated from its busiest partition** when the partitions' selectivities differ by a factor of 4.
