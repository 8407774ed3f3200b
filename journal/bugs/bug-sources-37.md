# sources-37: a restarted standby at a source's `url` was unreadable until its primary wrote (partly open)

**Found by** an independent test of the source connectors.

**How it showed.** Every query failed with 57P03, although the standby streamed and was current.

**Cause.** The fix of sources-27 takes a receiver that is behind the replay for one that cannot stream. After a restart, the received position stays at the segment's start until new records arrive.

**Fix.** The position that the sender has reported counts too. Only a role with `pg_read_all_stats` sees it. To other roles this standby looks exactly like a diverged one, which gives wrong answers, so they still get the error until the primary's next write.

**Test.** `StandbyTest.restartedStandbyOfAnIdlePrimaryIsRead`, which failed without the fix. `restartedStandbyOfAnIdlePrimaryIsReadByAnUnprivilegedRole` shows what remains.

**Cost.** None.

**Second attempt.** A restarted and a diverged standby ran side by side under PostgreSQL 15 and 18. A role with only `pg_read_all_data` read
the server-wide statistics views, the control file and the log positions twice, 12 s apart. Both had a receiver with a constant process ID, hidden details, and the same received
and replayed positions. No value showed which one streams, so no safe fix is known.
