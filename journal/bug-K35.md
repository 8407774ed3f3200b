# K35, K44: a burst stalls behind a congested path to a source (open)

**Found by** runs with 60 sources; see scale-analyst-runs.md.

**How it showed.** In the central layout, 255 of 2,647 queries took over 10 s plus twice their estimate (K44), and four timed out (K35). The regional layout had nine such queries, which were not examined.

**Cause.** Every statement crosses the congested link. Admission counts the links between nodes, but not the path from a server to its gateway: in the test it accepts 60 s of transfers under a limit of 10 s. That this explains the runs is inferred.

**Fix.** None was tried. The runs were not repeated.

**Test.** `ServerPathAdmissionTest.refusesAMinuteOfTransfersOverACongestedPath`, expected to fail.
