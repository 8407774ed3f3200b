# history-13: an unneeded stage's failure ended a query

**Found by** an independent check of clients' records under faults.

**Symptom.** A SQL client got XC001 in the middle of its rows, from a guard whose consumer had already met its LIMIT.

**Cause.** Any failed stage of the plan demanded a retry, which was impossible after the first row.

**Fix.** A failed stage whose consumers have finished counts as cancelled. A changed schema still invalidates the plan.

**Test.** `StageGraphTest.failureIsIgnoredOnlyOnceItsConsumersHaveFinished`.

**Cost.** Not measured; none is expected.
