# operations-90: hanging logins failed queries that only skip their source

**Found by** an independent test of the fix of history-49.

**How it showed.** A source was down behind a proxy that answers pings. Half of the queries that skip its partition failed with 08006 after 20 s; the others took 10 s.

**Cause.** After a move of the gateway, a ping alone made the source count as reachable, and that fix turned the end of the wait into an error.

**Fix.** The wait ends in an error only if some node can log in.

**Open.** Those queries still wait 10 to 20 s. A shorter wait would take a slow source for an unreachable one, and use its last proof.

**Test.** `CatalogServiceTest.sourceWithoutAnyLoginIsUnreachableAfterItsGatewayHasMoved`, which failed without the fix. No test shows the wait.

**Cost.** The login adds up to 4 s to that wait.
