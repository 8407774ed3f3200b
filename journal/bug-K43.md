# K43: a slow copy's share of the queries drifts (open)

**Found by** `experiment herding --replicas`.

**How it showed.** With 200 queries in flight and one copy four times slower, its share was within 10 points in 11 of 32 seconds.

**Cause.** Suspected: slowdown estimates of up to 35 beside merged statements.

**Fix.** None was tried.

**Test.** None besides the experiment, which needs eight cores and was not repeated. The simulator keeps the share within 10 points in every second, but it has neither merged scans nor late binding.
