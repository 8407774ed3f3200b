# Verdicts on the leads about the optimizer

The leads come from an independent test of the optimizer, and from a review of its finds' causes. "Case" means that a test in `cases/` or
a generator's rule runs it.

| Lead | Verdict | Check |
|---|---|---|
| A source evaluates a subquery for values from before the query's joins | Fixed: bugs/bug-optimizer-11.md. A related stall is in bugs/bug-K32.md. | Read; case |
| A barrier is removed from a subtree that cannot see the condition above it | Closed: no rule removes a barrier (bugs/bug-optimizer-10.md) | Read; case |
| Two range bounds from two scans of one WITH query | Fixed: bugs/bug-optimizer-9.md | Case |
| A partial rank supplies too few keys for a join on the rank | Never seen; removed by bugs/bug-optimizer-1.md | Case |
| Equal volatile columns beside an equal sort key | Fixed: bugs/bug-optimizer-18.md and bugs/bug-optimizer-30.md | Run |
| Other locales and encodings, and nondeterministic collations | The generators' schemas have them. Conflicting collations were wrong: bugs/bug-exactness-15.md. | Run |
| `copies`, replicas and hedges | Not examined here. The generators have none; the fault checker has replicas. | None |
| A sorted subquery loses its order under a scalar subquery and LIMIT | Not reproduced in one query; no order is promised | Run |
| `@>` on `point[]` counts as unable to fail, and passes a barrier | Fixed: bugs/bug-optimizer-10.md | Read; case |
| `LinearSums` evaluates a result without its guard | Fixed: bugs/bug-K34.md | Read; case |
| `JoinPlacer` and `SourcePlanner` ignore overflow | Neither calls `needsGuard` any more. The generator found a related error: bugs/bug-left-join-order.md. | Read; case |
| A Java range join computes a bound that overflows for an excluded row | No wrong row is possible, and the error is retried. Two such queries matched PostgreSQL. | Read; run |
| `ARRAY(SELECT t FROM unnest(tags) t WHERE t IN (subquery))` differs from PostgreSQL | Only in the order of elements, which PostgreSQL's own plan does not keep. With `ORDER BY t`, all 20,000 rows match. | Run |
