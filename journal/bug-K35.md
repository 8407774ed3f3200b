# K35, K44: a burst stalls behind a congested path to a source (partly fixed)

**Found by** runs with 60 sources; see scale-analyst-runs.md.

**How it showed.** In the central layout, 255 of 2,647 queries took over 10 s plus twice their estimate (K44), and four timed out (K35). The regional layout had nine such queries, which were not examined.

**Cause.** Every statement crosses the congested link. Admission counted the links between nodes, but not the path from a server to its gateway, nor the transfers of other coordinators: in the test it accepted 60 s of transfers under a limit of 10 s. That this explains the runs is inferred.

**Fix.** That path is a link like any other, coordinators report their transfers on busy links to each other, and the estimate includes the wait at a link. The runs with 60 sources were not repeated.

**What remains.** Small probes cannot refute a low bandwidth of such a path, so its estimate returns to a guess of 100 Mbit/s within 15 s without transfers. A sudden overload is admitted at that rate until the path is measured again. At ten times the capacity of 8 Mbit/s, 34 of 69 and 76 of 124 accepted queries were late in two runs, up to 33 s. Those examined, of the first run, had arrived in its first 2 s; at two and five times, none was. `ServerPathAdmissionTest.refusesAMinuteOfTransfersOverACongestedPathThatHasBeenIdle` is expected to fail. Keeping the last measured rate for admission was considered and not built: it would refuse bursts after a congestion has ended, and would not help a path that was never measured.

**Test.** `ServerPathAdmissionTest.refusesAMinuteOfTransfersOverACongestedPath`; `AdmissionControllerTest.countsOtherCoordinatorsTransfersUntilTheirReportExpires`.

**Cost.** Up to four small messages a second to each node while a link has over 0.5 s of transfers.
