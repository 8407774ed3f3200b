# operations-54: a replica that may not be read kept its source from being skipped

**Found by** an independent test of the catalog's fixes.

**Symptom.** With `skip_unreachable_partitions`, a query failed with 08001 once the primary had been down for 10 s.

**Cause.** Any server that answered counted as reachable.

**Fix.** A replica counts only within `limits.max_replica_lag_ms`.

**Test.** `CatalogServiceTest.replicaOfUnknownLagDoesNotMakeItsSourceReachable`.

**Cost.** Not measured; none is expected.
