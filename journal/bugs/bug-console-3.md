# console-3: a reload discarded the draft

**Found by** an independent test of the console in Chromium.

**How it showed.** The editor was empty, or had the previous query.

**Cause.** Nothing stored it.

**Fix.** The tab's session storage does.

**Test.** `ConsoleTest.keepsInvalidSqlAfterReloadAndScrollsToItsError`.

**Cost.** None.
