# history-32: a region's outage stalled other regions' lookups

**Found by** an independent check of the fixes under faults.

**Symptom.** Lookups of another partition waited up to 11 s.

**Cause.** Since the fix of K6 they waited for the silent gateway, its successor, and that node's first connection.

**Fix.** Once the gateway has failed, a proof is awaited for 4 s in all, and the source then counts as unreachable. Less would not
outlast the detection of a paused gateway, whose source is healthy. Even 4 s did not always (bug-history-35.md).

**Test.** `CatalogServiceTest.proofIsNotAwaitedLongWhileItsSourceHasNoGateway`. `outageOfARegionDelaysAProofByUnderASecond` is expected to fail.

**Cost.** The lookups still wait up to 4 s at the start of an outage, which that test reproduces, or 2 s more for the pings of bug-history-49.md. Until a timeout has passed, a silent region looks like a paused gateway.
