# K35, K44: a burst stalls behind a congested path to a source (partly fixed)

**Found by** runs with 60 sources; see scale-analyst-runs.md.

**How it showed.** In the central layout, 255 of 2,647 queries took over 10 s plus twice their estimate (K44), and four timed out (K35). The regional layout had nine such queries, which were not examined.

**Cause.** Every statement crosses the congested link. Admission counted the links between nodes, but not the path from a server to its gateway, nor the transfers of other coordinators: in the test it accepted 60 s of transfers under a limit of 10 s. That this explains the runs is inferred.

**Fix.** That path is a link like any other, coordinators report their transfers on busy links to each other, and the estimate includes the wait at a link. The runs with 60 sources were not repeated.

**Second cause.** Small probes cannot tell a slow path from a server that paces its packets, so the estimate returns to a default of 100 Mbit/s within 15 s without transfers. Admission took that default for a measurement, both for the wait and for whether to report transfers to other coordinators. At ten times the capacity of 8 Mbit/s, 34 of 69 and 76 of 124 accepted queries were late in two runs, up to 33 s.

**Second fix.** A path also keeps the rate at which it was last saturated, and admission uses the lower of the two. A probe or result that is 1.5 times faster discards that rate, and it expires after 10 minutes. Plans still use the estimate. A first version raised the rate to that of the faster sample instead; that is only a lower bound, and it refused a burst on a recovered path. Three overloads at ten times the capacity had no late query; see admission-overload-matrix.md.

**What remains.** A path that has not been saturated in the last 10 minutes, or that has slowed down while idle, is still overloaded at its assumed rate until transfers have measured it, for about 2 s. `ServerPathAdmissionTest.refusesTheBurstOverASlowPathThatWasNeverSaturated` is expected to fail.

**Test.** `ServerPathAdmissionTest`; `AdmissionControllerTest.countsOtherCoordinatorsTransfersUntilTheirReportExpires`.

**Cost.** Up to four small messages a second to each node while a link has over 0.5 s of transfers. One more field in a link's report. If a server paces its packets (BBR), probes prove only about 35 kB per round trip. After a congestion has ended, a burst of over `max_queue_ms` at the old rate can then be partly refused, until a large result has arrived or the rate has expired. That was not measured.
