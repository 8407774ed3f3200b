# The console showed a default bandwidth as a fresh measurement

**Found by** an independent test of the console in Chromium.

**How it showed.** In the central layout, a link of 2 Mbit/s was a green "85 Mbit/s" without an age. Ages froze for 16 s. A dead node's link was "down" while another gateway used it.

**Cause.** A server's path had the age of its last round trip. Each keepalive reset a report's age. A dead node's links hid the paths from its region.

**Fix.** `LinkEstimator` gives the time since samples settled the bandwidth, and no age if its estimate has left that value; the console then shows "unmeasured". The age counts from the report's own arrival, and a link is stale after 60 s instead of 30, because an unchanged report is repeated only every 30 s. A path replaces a dead node's link. Checked in Chromium in both layouts. In the central layout, one transfer of 2.6 s did not settle the estimate, so that link stayed unmeasured.

**Test.** `ResultSamplerTest.defaultBandwidthHasNoAge` and `ConsoleTest.classifiesLinkByItsOwnMeasurements`. The frozen age and the dead node's link have no test.

**Cost.** One more number in a server's report.
