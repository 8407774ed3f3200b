# overload-4: underestimated statements took every connection

**Found by** an independent test of overload.

**How it showed.** Two users' long queries in the private PostgreSQL, or 20 users of a slow view, made another user's lookup wait until their timeout.

**Cause.** A statement that was estimated as short takes a reserved slot, and frees it after a second for the next one, until no connection is left. Admission modelled the site as processor sharing, and predicted milliseconds.

**Fix.** The last connections go only to users with nothing running. If that does not suffice, the scheduler measures how long every connection has been claimed without a statement ending. `StallMonitor` sends that to all coordinators, which predict five times as much, and so refuse after 2 s by default. A query that arrives before then is still accepted and waits, because no running statement is preempted; `OpenOverloadBugsTest.lookupBehindUnderestimatedStatementsIsRefusedOrAnsweredInTime` shows that. A second measurement covers statements that are estimated above 0.1 s, which cannot use the reserved connections.

**Test.** `SlotSchedulerTest.underestimatedStatementsLeaveAConnectionOrAreReportedAsAStall` and `mediumStatementBehindEndlessOnesStartsOrIsReportedAsAStall`; `AdmissionControllerTest.refusesALookupWhileOverdueStatementsHoldEveryConnection` and `refusesOnlyLongStatementsWhileOnlyReservedConnectionsAreFree`.

**Cost.** Four small messages a second to each node during a stall.
