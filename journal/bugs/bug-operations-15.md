# operations-15: SIGTERM failed a running export at once

**Found by** an independent test of the operator's procedures.

**How it showed.** 08006 half a second after the signal.

**Cause.** The server moved as soon as its gateway drained, and the new gateway ended its statements.

**Fix.** It stays for up to 20 s while a snapshot from before the drain is open.

**Test.** `ClusterTest.keepsAServerAtADrainingGatewayUntilItsEarlierSnapshotsEnd`.

**Cost.** New statements go to the draining node meanwhile, and run again after the move.
