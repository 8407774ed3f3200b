# console-10: five smaller faults

**Found by** an independent test of the console in Chromium.

**How it showed.** A bandwidth without its age; a failed download without a reason; no scrolling to an error; an empty entry in the history; a split surrogate pair.

**Cause.** Separate oversights.

**Fix.** The age shows from 3 s. A download first reads one page. The editor sets the caret before the focus. An empty selection is replaced in the history. Values are cut by code points. The first and the last have no test.

**Test.** `ConsoleTest.explainsAnUnreachableResultAndShowsItAfterALongOutage`, `ConsoleTest.submitsOnceForADoubleClickAndGoesBackToThePreviousQuery`.

**Cost.** One more request for each download.
