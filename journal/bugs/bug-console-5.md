# console-5: one query's rows appeared below other SQL

**Found by** an independent test of the console in Chromium.

**How it showed.** A selected result stood directly below a draft.

**Cause.** Rows had no caption.

**Fix.** They have their SQL as a caption whenever the editor holds other text.

**Test.** `ConsoleTest.namesTheQueryOfRowsBelowOtherSqlAndLetsTheFocusLeaveARow`.

**Cost.** None.
