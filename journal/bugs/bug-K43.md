# K43: a slow copy's share of the queries drifts (open)

**Found by** `experiment herding --replicas`.

**How it showed.** With 200 queries in flight and one copy four times slower, its share was within 10 points in 11 of 32 seconds.

**Cause.** Suspected: slowdown estimates of up to 35 beside merged statements.

**Fix.** That of bug-K53.md removes the suspected cause, but not the drift. In one run afterwards, with separate cores for nodes and servers, 21 of 32 seconds were within 10 points, and 28 of 30 before the slowdown.

**Test.** `OpenClusterBugsTest.replicaKeepsItsShareOfTwoHundredConcurrentQueries`, an intermittent failure. With two equally fast servers and scans that
can be merged, the share ranged from 17 to 52% in windows of 200 queries. With a replica four times slower and a view that cannot be merged, it stayed within 10 points of its median in one run.

The experiment takes two minutes. `experiment herding --replicas --workload dashboard --sources 1 --duration-s 70 --warmup-s 15` repeated it on three cores, which nodes and servers shared: 14 of 32 seconds, and only 18 of 29 before the slowdown. The simulator keeps the share within 10 points in every second, but it has neither merged scans nor late binding.
