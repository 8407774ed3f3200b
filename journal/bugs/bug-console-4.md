# console-4: the focus could not leave a row

**Found by** an independent test of the console in Chromium.

**How it showed.** Tab and other keys did nothing.

**Cause.** The key handler returned false.

**Fix.** It returns nothing.

**Test.** `ConsoleTest.namesTheQueryOfRowsBelowOtherSqlAndLetsTheFocusLeaveARow`.

**Cost.** None.
