# history-150: `'now'` failed in a zone 16 hours or more from UTC

**Found by** CI. `MidnightTakeoverTest.takeoverAfterMidnightKeepsRelativeDays` picks the zone in which midnight is a minute away, and had never run between 16:00 and 24:00 UTC.

**Symptom.** After a takeover across midnight, `'now'::date` failed with 22009. So did every cast of the text `now` in such a zone, in a query or a source's view.

**Cause.** All three replaced the word with a time that has a numeric offset. PostgreSQL parses those only up to 15:59, but `TimeZone` may be a POSIX zone with a larger one.

**Fix.** `QueryClock.formatLiteralSql` writes the offset as the name of a POSIX zone, and all three call it.

**Test.** The takeover test keeps its zone and assertion, and also runs with 24 more hours, which shows the bug at any time of day. `clock-words.sql` has the casts, east and west. The case file and the takeover test failed without the fix. An independent check found the changed test at least as strict.

**Cost.** One more function call for each replaced word. Not measured.
