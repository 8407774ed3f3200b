# history-44: a query failed after 20 s without a quorum

**Found by** an independent check of clients' records under faults.

**How it showed.** An HTTP query failed with 08006 if one of the lost voters was its gateway.

**Cause.** The 20 s of retries ran while no leader could assign another gateway. The wait for the confirmation of a skipped partition's constraint had the same mistake.

**Fix.** `RetryBudget` starts an incident's time again when the quorum returns. `SourceProbe` does not count the time without a leader.

**Test.** `QuorumLossTest.queryWaitsForTheFailoverOfItsGateway` and `CatalogServiceTest.proofOfAReachableSourceIsAwaitedWhileNoLeaderCanReplaceItsGateway`. Both failed without the fix.

**Cost.** Without a quorum, a query whose source is down also retries once a second, until its timeout.
