# console-1: the explanation of a slow query named the wrong place

**Found by** an independent test of the console in Chromium.

**How it showed.** It named the replica that rescued a query, a healthy link beside a relay, or nothing for a slow second copy.

**Cause.** It ignored abandoned stages, and reports had no relay.

**Fix.** It names where replaced work ran, and the whole route, from the stage's new field `relay`. For the delivery it names the coordinator's link, but not the node at its other end, which reports lack.

**Test.** `ConsoleTest.attributesTimeFromTheReportAloneAndNamesRelayAndReplacedServer`.

**Cost.** One more field for each stage.
