# history-40: a query that was cancelled during a handover went on

**Found by** an independent check of clients' records under faults.

**How it showed.** `DELETE` returned 200 while the coordinator was handing the query over for a full disk, and the query then succeeded.

**Cause.** The owner's answer counted as a cancellation even if the log had rejected its final state, because the next attempt already owned the query.

**Fix.** `QueryDirectory.cancelQuery` reads the log again after the owner's answer, and repeats until the state is final.

**Test.** `TakeoverTest.cancellationDuringAHandoverIsCommitted`. Without the fix, 5 of 20 such requests left their query running.

**Cost.** One more lookup for each cancellation.
