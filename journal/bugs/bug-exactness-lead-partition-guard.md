# exactness-lead-partition-guard: a join succeeded although a partition's guard had failed (no change)

**Found by** an independent test of the fix of exactness-34, as a lead.

**How it showed.** With `trust_values: true`, partition `eu` had a row of `us`. A join on the partition column with only `us` keys failed with 23514 in some runs, and succeeded without that row in others.
The source logged the guard's error each time.

**Cause.** The keys exclude the partition at run time, so `PartitionUnion` does not wait for its statement, which has already been dispatched. If the union finishes first, that stage
is unneeded, and its error is ignored like that of an unreachable source. `EXPLAIN ANALYZE` shows it as cancelled, with no rows.

**Verdict.** The answer is that of `WHERE region = 'us'`: the partition is skipped on trust, and none of its rows is used. Waiting for the statement would let the outage of a skipped source fail the query.
