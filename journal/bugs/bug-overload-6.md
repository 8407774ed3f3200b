# overload-6: one intermediate result got 37.5% of the spill space instead of half

**Found by** an independent test of overload.

**How it showed.** A lone query failed with 53100 at 108 of 290 MB.

**Cause.** The rule that a file leaves as much free as it holds was applied to the user's share.

**Fix.** It applies to the node's budget, and the message names both.

**Test.** `SpoolTest.oneResultMayUseHalfOfTheNodesSpillSpace`.

**Cost.** None.
