# K63, K68: estimator tests were loosened (partly open)

**Found by** a review of the test history.

**How it showed.** `ResultSamplerTest` allowed 1.5 instead of 1.1 MB/s and 40 instead of 10 s, and `SiteMonitorTest` six probes instead of three.

**Cause.** The Bayes filter lets an estimate decay toward its baseline from the first second, and needs more samples for a step than the estimator that it replaced.

**Fix.** `LinkEstimatorTest` has its original limits again, a probe budget of 0.6% and a recovered rate of 9 MB/s, and passes. So does `SiteMonitorTest`, since discarding a wrong core count also discards the slowdown derived from it. `ResultSamplerTest` still reads 1.23 MB/s. Episodes of 9 instead of 15 s met its second limit, but raised that value to 1.38.

Three changes stay. `ClusterTest` resubmits a refused save, as a client must. The mechanism that `ClusterViewTest` checked no longer exists. `ShortFaultTest` waits for a gateway's return, which may end a snapshot under 1 s old; two runs of continuous short exports during a return had no failure.

**Test.** `ResultSamplerTest.keepsALowRateForFourSecondsAndForgetsItInTenMore` has the original limits, and is expected to fail.

**Cost.** None.
