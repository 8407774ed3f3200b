# history-11: a takeover dropped the planner options

**Found by** an independent check of clients' records under faults.

**Symptom.** Attempt 2 ignored `crosswind.disabled_rewrites`.

**Cause.** The log did not hold the options.

**Fix.** A stored query's entry holds them until it is final.

**Test.** `TakeoverTest.takeoverKeepsPlannerOptionsAndIsReportedAsASwitch`.

**Cost.** One more field in the log's entries.
