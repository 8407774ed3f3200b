# K51, K61: a slow link's estimate returned to 96 Mbit/s

**Found by** `SwitchKindsTest`, which failed now and then (K61); an independent test of plan switches found the cause.

**Symptom.** Links of 2 Mbit/s read up to 93 Mbit/s after idle time or a step of the round trip, so plans differed from run to
run.

**Cause.** Without samples an estimate returns to the baseline. That started at the rate assumed for an unmeasured link, and fell
with a time constant of ten minutes.

**Fix.** Until a sample confirms the assumed rate, a link between nodes returns to its last measured one. Probes still retest it
against the assumed rate. Applying this to paths from servers failed `ResultSamplerTest`, because their probes cannot refute a low
rate.

On fast, long links, eight similar round trips made jitter look like a probe's time. The noise now also follows the last 32, up to three times
the recent value. In five simulated hours the estimate stayed between 0.49 and 0.94 of the rate, against 0.07 to 1.02. Larger probes alone did not help.

**Test.** `LinkEstimatorTest.slowLinkKeepsItsMeasuredRateAfterIdleTimeAndRoundTripSteps`, `isNeverOffThreefoldOnAFastLinkWithJitter`.

**Cost.** Not measured; none is expected.
