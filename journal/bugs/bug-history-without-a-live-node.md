# The query history was short if a live node did not answer

**Found by** an independent test of the operator's tools, by reading. A test then reproduced it.

**Symptom.** The log's leader had an empty disk, and the one node with the earlier entries was up but did not list them within 3 s.
`crosswind.query_history` returned 0 of 5 queries, without an error.

**Cause.** `QueryHistory` took a copy of the leader's entries for a complete history. A replaced leader has only those that it has copied so far.

**Fix.** An answer needs the entries of every live, unsuspected node. The query repeats the copy for up to 10 s, so that a node that has just failed costs only the time until
it is suspected, and then fails with `57P03`. Trusting a leader that has finished its first copy would not be exact: a node that was down during that copy can return with further entries.

**Cost.** The history is refused while any live node needs over 3 s to list its ranges.

**Test.** `HistoryRecoveryTest.replacedLeaderRefusesTheHistoryWhileALiveNodeDoesNotListItsEntries`.
