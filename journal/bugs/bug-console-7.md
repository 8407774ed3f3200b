# console-7: a double click started two queries

**Found by** an independent test of the console in Chromium.

**How it showed.** Cancel stopped only the second.

**Cause.** The first submission ended between the clicks.

**Fix.** Run ignores the second click, and a repeating key.

**Test.** `ConsoleTest.submitsOnceForADoubleClickAndGoesBackToThePreviousQuery`.

**Cost.** None.
