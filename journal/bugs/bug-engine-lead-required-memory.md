# engine-lead-required-memory: a few keys failed with 53200

**Found by** an independent test of execution on the nodes, as a lead, and then by the generator of `memory.sql`: once in 239 executions,
on four connections of one user, with a heap of 320 MB and forced switches.

**How it showed.** "An operator that spills needs 0 MB of memory", while other queries held both of the user's budgets.

**Cause.** Inferred from the log, which has no restart of that query: a source statement reserves its keys, and a key summary its pages, and
neither can spill or restart. Even a statement without keys failed if the budgets were overdrawn.

**Fix.** Up to 64 KiB of such state counts in no budget. More can still fail with 53200 while both budgets are full.

**Test.** `MemoryReservationTest.smallRequiredStateIsGrantedWhileOthersHoldBothBudgets`.

**Cost.** Up to 64 KiB for each such stage is not counted.
