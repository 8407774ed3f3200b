# console-9: a finished query's breakdown changed

**Found by** an independent test of the console in Chromium.

**How it showed.** 96% network became 74% after a link recovered.

**Cause.** It used current round trips and bandwidths.

**Fix.** It uses only the report, whose stages have the new field `dispatch_ms`.

**Test.** `ConsoleTest.attributesTimeFromTheReportAloneAndNamesRelayAndReplacedServer`.

**Cost.** One more field for each stage.
