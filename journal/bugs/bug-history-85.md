# history-85: a gateway's failover during a link overload made accepted queries late (partly fixed)

**Found by** an independent test of clocks, retention and overload, as a lead.

**Symptom.** A region's only node paused for 6 s while its links of 4 Mbit/s were overloaded. In two runs, 45 of 97 and 44 of 94 accepted
queries took over 10 s plus twice their estimate, up to 80 s. None did without the pause.

**Cause.** The gateway moved to another region. Its path from the source was unmeasured, so admission assumed a fast one for 4 s. The
queries that had been accepted earlier started again on that one path, without compression.

**Fix.** For 15 s after the failed node's last report, admission limits the new path to the rate of that node's link, unless the path
has a saturated rate of its own. In one run, 21 of 78 queries were late, up to 55 s; at most two of them arrived after the failover.

**What remains.** Queries that were accepted before the failover still run late. `GatewayFailoverAdmissionTest` is expected to fail.

**Test.** `ClusterViewTest.pathToANewGatewayInheritsTheLinkRateOfTheFailedOne`.

**Cost.** If the failed node's link was slower than the source's path, a burst can be partly refused during those 15 s. That was not measured.
