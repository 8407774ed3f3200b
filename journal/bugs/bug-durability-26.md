# durability-26: a gateway with a full disk kept its servers for 20 s

**Found by** an independent test of the fix for operations-15, which caused it.

**How it showed.** About 70 exports failed with 53100.

**Cause.** The delay applied to every drain.

**Fix.** It applies only to a shutdown.

**Test.** `ClusterTest.movesABusyServerAtOnceFromAGatewayThatDrainsForAFault`.

**Cost.** None.
