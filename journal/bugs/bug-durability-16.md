# durability-16, history-10: the report omitted takeovers

**Found by** independent tests of the query log and of clients' records under faults.

**Symptom.** A query at attempt 2 had no `recovery` switch.

**Cause.** A takeover was recorded only if it adopted a stage.

**Fix.** Each attempt records one switch for every takeover so far. The other switches of a failed coordinator end with it.

**Test.** `TakeoverTest.takeoverKeepsPlannerOptionsAndIsReportedAsASwitch`.

**Cost.** Not measured; none is expected.
