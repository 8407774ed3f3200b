# console-8: the result pane did not survive an outage

**Found by** an independent test of the console in Chromium.

**How it showed.** It was blank for 60 s, and then kept the error.

**Cause.** Retries were silent and limited.

**Fix.** It shows the reason, and retries while the query is selected.

**Test.** `ConsoleTest.explainsAnUnreachableResultAndShowsItAfterALongOutage`.

**Cost.** None.
