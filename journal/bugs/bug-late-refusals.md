# late-refusals: a refusal waited for the planning queue (partly fixed)

**Found by** bursts of 1,000 tiles on schemas that the project had not seen.

**How it showed.** Refusals took 7 to 12 s at the p99.

**Cause.** A query was refused after its own plan, or when it had waited `max_queue_ms` for it.

**Fix.** The first plans of a shape decide on the rest as they arrive; see [the design](../admission-on-arrival.md). The p99 is now 0.15 to 3.6 s.

**Test.** `AdmissionControllerTest.refusesBeforePlanningIfTheQueriesBeingPlannedFillAServer` and `refusesAnAdmittedQueryLateOnlyBeyondThreeTimesTheLimit`, and `PreparationRateTest`.
`OpenOverloadBugsTest.newNodeRefusesLargeQueriesAtOnceOrAnswersThemInTime` tests what remains.

**Cost.** An admitted query of a burst may wait longer than `max_queue_ms`. Month reports took up to 26 s at the p99, instead of 18 s.
