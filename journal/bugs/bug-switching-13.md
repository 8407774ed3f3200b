# switching-13: after lock timeouts at both servers, a query stayed on the blocked one

**Found by** an independent test of the fix of switching-5.

**How it showed.** One server was released, but the query retried on the other every 5 s, and failed with 55P03 after 57 s.

**Cause.** A failed server is excluded for the execution. Once all were, each retry took the cheapest, and no hedge had a target.

**Fix.** When the last reachable server fails, the one whose transient failure is the oldest is admitted again, so retries alternate. Servers that
had another definition stay excluded. For connection failures, see bug-operations-lead-excluded-primary.md.

**Test.** `LockedServersTest`, which failed without the fix.

**Cost.** None expected; not measured.
