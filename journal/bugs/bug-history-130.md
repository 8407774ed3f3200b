# history-130: a burst of large statements on a slow link delays lookups (open)

**Found by** an independent test of the fix in bug-history-121.md.

**Symptom.** Twelve clients each submit 120 kB at a follower on links of 2 Mbit/s, or six at 1 Mbit/s. Lookups wait up to 14 s, and a few fail with 57P03.

**Cause.** From the code, nothing limits concurrent uploads of parts, so a small entry waits behind one part of each. `callLeader` appends a part again after 2.5 s, which lengthens that queue.

**No fix was tried.**

**Test.** `LargeStatementBurstTest` is marked as intermittent.
