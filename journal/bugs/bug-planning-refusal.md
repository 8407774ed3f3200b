# Planning refusal: an acknowledged query was refused while it was planned again

**Found by** an independent check of clients' records under faults.

**Symptom.** On starved cores, six HTTP queries failed with 53000 in a takeover or retry.

**Cause.** Their searches had the queue limit of new queries.

**Fix.** They wait for at least a minute, as their analysis does.

**Test.** `PlanningGateTest`.

**Cost.** Not measured; none is expected.
