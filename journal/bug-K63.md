# K63, K68: estimator tests were loosened (partly open)

**Found by** a review of the test history.

**How it showed.** `ResultSamplerTest` allowed 1.5 instead of 1.1 MB/s and 40 instead of 10 s, and `SiteMonitorTest` six probes instead of three.

**Cause.** The Bayes filter lets an estimate decay toward its baseline from the first second, and needs more samples for a step than the estimator that it replaced.

**Fix.** None. With the original limits, the results are 1.23 MB/s and a slowdown of 1.18 (limit 1.15). Meeting them means tuning the filter. Not restored: the limits of `LinkEstimatorTest`, the waits of `ShortFaultTest` and `ClusterTest`, and the check of `ClusterViewTest`, whose mechanism no longer exists.

**Test.** `ResultSamplerTest.keepsALowRateForFourSecondsAndForgetsItInTenMore` and `SiteMonitorTest.forgetsAContradictedCoreCountWithinThreeProbes` have the original limits, and are expected to fail.

**Cost.** None.
