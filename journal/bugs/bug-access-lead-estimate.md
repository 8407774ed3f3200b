# access-lead-estimate: assumed conditions could evade `limits.max_estimate_ms`

An independent test of access control suspected it. One query was estimated at 3,164 ms and at 16 ms, depending on the
slowdown that its user assumed. A source that really is slow was not set up.

**Cause.** The limit applies to the estimate under `crosswind.assumed_conditions`, which every user may set.

**Fix.** While the limit is set, a query that reads a source with that parameter fails with 0A000.

**Test.** `QueryPolicyTest#refusesAssumedConditionsUnderEstimateLimit`.

**Cost.** The oracle needs a cluster without the limit.
