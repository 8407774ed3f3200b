# overload-43: over 128 MiB of keys for a source failed the query after 25 retries

**Found by** a lead of the independent test of plan switches.

**How it showed.** On a node with a heap of 3 GB, two joins of 3 million rows with another source's 25,000 compressible values of 6.4 kB failed with `54000` after 21 s, under their default plans.

**Cause.** The planner underestimated the values, and sent 160 MB of them to a source. `StageInputs` reported its limit as a transient error, and each retry exceeded it again. A smaller heap hid this, because its memory error comes first (bug-oversized-parameters.md).

**Fix.** The error has the cause `OVERSIZED_PARAMETERS`, so the query is planned once more without `join_shipping` and `semi_join_reduction`. The two joins then returned PostgreSQL's rows in 1.6 and 4.2 s.

**Test.** `StageInputsTest`; `SmallHeapTest.plansAgainIfTheRowsForASourceExceedTheMemory` covers the restart.

**Cost.** The restart keeps no finished stage. If rows have already reached the client, the query fails at once, where a retry might have found another plan.
