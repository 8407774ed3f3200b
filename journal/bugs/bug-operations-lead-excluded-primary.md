# After a gateway change, a query never returned to the primary

**Found by** tracing a stall of the fault checker's seed 13 (bug-K69.md).

**Symptom.** A gateway change closed a query's connections to a primary. The query then retried ten times on a replica that cancelled it with recovery conflicts, and finished after 139 s.

**Cause.** Retries alternated only between servers whose error was not of class 08 (bug-switching-13.md), which a gateway change has too.

**Fix.** Any reachable server whose failure was transient is admitted again.

**Test.** `LockedServersTest.retryReturnsToAPrimaryWhoseGatewayHasClosedItsConnections`, which failed with 55P03 without the fix.

**Cost.** Once all servers have failed, every other retry may go to one that is down but still counts as reachable.
