# history-110: false refusals after a gateway's crash

**Found by** an independent test of the fix for bug-history-85.md, which caused it.

**Symptom.** On healthy links of 100 Mbit/s, 14 to 19 of 30 queries were refused 4 s after a recently restarted gateway was killed.

**Cause.** Admission took the failed node's link rate for a capacity, although no transfer had saturated that link.

**Fix.** The rate is inherited only from a link whose last report had a backlog of over 1 s.

**Test.** `ClusterViewTest.pathToANewGatewayInheritsNoRateFromALinkWithoutABacklog` failed without the fix.

**Cost.** An overload that starts just after the failover is accepted until the new path is measured.
