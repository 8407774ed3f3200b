# durability-13, history-14: a cancelled query started during its takeover

**Found by** independent tests of the query log and of clients' records under faults.

**Symptom.** `DELETE` returned `cancelled`, and the query then ran at the source until its timeout.

**Cause.** While a takeover plans, it has no attempt to cancel, and it never asked the log again.

**Fix.** A takeover asks the log after it has registered its attempt. The node that commits a cancellation tells the owner again
afterwards, so one of the two sees the other.

**Test.** `TakeoverTest.queryThatIsCancelledDuringItsTakeoverStops`.

**Cost.** One read of the log for each takeover. Not measured.
