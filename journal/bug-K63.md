# K63, K68: estimator tests were loosened (partly open)

**Found by** a review of the test history.

**How it showed.** `ResultSamplerTest` allowed 1.5 instead of 1.1 MB/s and 40 instead of 10 s, and `SiteMonitorTest` six probes instead of three.

**Cause.** The Bayes filter lets an estimate decay toward its baseline from the first second, and needs more samples for a step than the estimator that it replaced.

**Fix.** `LinkEstimatorTest` has its original limits again, a probe budget of 0.6% and a recovered rate of 9 MB/s, and passes. The other two are not fixed. With the original limits, the results are 1.23 MB/s and a slowdown of 1.18 (limit 1.15). Meeting them means tuning the filter.

Three changes stay. `ClusterTest` resubmits a refused save, as a client must. The mechanism that `ClusterViewTest` checked no longer exists. `ShortFaultTest` waits for a gateway's return, which may end a snapshot under 1 s old; two runs of continuous short exports during a return had no failure.

**Test.** `ResultSamplerTest.keepsALowRateForFourSecondsAndForgetsItInTenMore` and `SiteMonitorTest.forgetsAContradictedCoreCountWithinThreeProbes` have the original limits, and are expected to fail.

**Cost.** None.
