package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PathProberTest {
  private static final double ROUND_TRIP_SECONDS = 0.1;

  private final LinkEstimator path = new LinkEstimator();
  private final PathProber prober = new PathProber();
  private double nowSeconds;

  @BeforeEach
  void measureRoundTrip() {
    for (int index = 0; index < 5; index++) {
      path.recordRoundTrip(nowSeconds++, ROUND_TRIP_SECONDS);
    }
  }

  @Test
  void followsDropAndRecoveryOfPathInUse() {
    prober.recordResult(nowSeconds, 1e6);
    runProbes(5, 12.5e6);
    runProbes(1.5, 1.25e6);
    assertThat(getBytesPerSecond()).isCloseTo(1.25e6, withinPercentage(10));
    runProbes(1.5, 12.5e6);
    assertThat(getBytesPerSecond()).isGreaterThan(1e7);
  }

  @Test
  void keepsBandwidthOfServerThatAlwaysPacesItsAnswers() {
    prober.recordResult(nowSeconds, 1e6);
    assertThat(runProbes(20, 2.89 * 14_480 / ROUND_TRIP_SECONDS)).isPositive();
    assertThat(getBytesPerSecond()).isGreaterThan(1e7);
  }

  @Test
  void ignoresSingleLateAnswer() {
    prober.recordResult(nowSeconds, 1e6);
    assertThat(runProbes(0.05, 5e5)).isPositive();
    runProbes(0.05, 12.5e6);
    assertThat(path.getChangeCount()).isEqualTo(1);
    assertThat(getBytesPerSecond()).isGreaterThan(1e7);
  }

  @Test
  void correctsLowEstimateOfUnusedPathAndThenSendsNothing() {
    path.recordSaturatedTransfer(nowSeconds, 1e5, 1);
    runProbes(2, 12.5e6);
    assertThat(getBytesPerSecond()).isGreaterThan(1e7);
    assertThat(runProbes(60, 12.5e6)).isZero();
  }

  @Test
  void keepsPaddingWithinBudgetOfCongestedPath() {
    path.recordSaturatedTransfer(nowSeconds, 250_000, 1);
    assertThat(runProbes(600, 250_000) / 600).isBetween(100.0, 0.0015 * 250_000);
  }

  @Test
  void findsRecoveryAfterLossHasSlowedAResult() {
    path.recordSaturatedTransfer(nowSeconds, 20_000, 1);
    runProbes(120, 250_000);
    for (int index = 0; index < 3; index++) {
      path.recordRoundTrip(nowSeconds, 0.8 * ROUND_TRIP_SECONDS);
    }
    nowSeconds += 1;
    assertThat(prober.choosePadding(nowSeconds, path)).isPositive();
  }

  /** Returns the bytes of padding that were sent. */
  private double runProbes(double seconds, double bytesPerSecond) {
    double sentByteCount = 0;
    for (double endSeconds = nowSeconds + seconds; nowSeconds < endSeconds; nowSeconds += 0.05) {
      int byteCount = prober.choosePadding(nowSeconds, path);
      if (byteCount > 0) {
        double elapsedSeconds = ROUND_TRIP_SECONDS + byteCount / bytesPerSecond;
        nowSeconds += elapsedSeconds;
        sentByteCount += byteCount;
        prober
            .evaluateProbe(byteCount, elapsedSeconds, path.getState(nowSeconds))
            .ifPresent(delaySeconds -> path.recordPadding(nowSeconds, byteCount, delaySeconds));
      }
    }
    return sentByteCount;
  }

  private double getBytesPerSecond() {
    return path.getState(nowSeconds).bytesPerSecond();
  }
}
