# A stream that overtook its assignment was outside its user's share

**Found by** an independent test of overload, from the code. It was not shown on a running cluster.

**Cause.** Only the assignment names the user, so such a stream counted against the node's budgets alone, for its whole length.

**Fix.** The first assignment moves the earlier streams, with what they hold, to its user's shares.

**Test.** `SpoolTest.spoolCountsAgainstAUserWhoIsAssignedLater` covers the move. No test makes a chunk overtake its assignment.

**Cost.** None.
