package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.StatementParts;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResultSamplerTest {
  private static final double ROUND_TRIP_SECONDS = 0.1;
  private static final double PACED_BYTES_PER_SECOND = 2.89 * 14_480 / ROUND_TRIP_SECONDS;

  private final ResultSampler sampler = new ResultSampler();
  private final ProbeScheduler scheduler = ProbeScheduler.createForServerPath();
  private double nowSeconds;

  @BeforeEach
  void measureRoundTrip() {
    for (int index = 0; index < 5; index++) {
      sampler.getLink().recordRoundTrip(nowSeconds++, ROUND_TRIP_SECONDS);
    }
  }

  @Test
  void assumesSlowStartUntilResultsShowALargerWindow() {
    assertThat(getState().predictSeconds(11_000)).isCloseTo(0.05, within(0.01));
    assertThat(getState().predictSeconds(17_000)).isCloseTo(0.15, within(0.01));
    assertThat(getState().predictSeconds(84_000)).isCloseTo(0.25, within(0.02));
    for (int index = 0; index < 3; index++) {
      sampler.recordResult(nowSeconds++, 40_000, 1.05 * ROUND_TRIP_SECONDS);
    }
    assertThat(getState().predictSeconds(40_000)).isCloseTo(0.05, within(0.01));
  }

  @Test
  void keepsAWindowUntilResultsAreLate() {
    for (int index = 0; index < 5; index++) {
      sampler.recordWindow(nowSeconds++, 90_000, 1.3 * ROUND_TRIP_SECONDS);
    }
    for (int index = 0; index < 5; index++) {
      sampler.recordWindow(nowSeconds++, 20_000, 1.1 * ROUND_TRIP_SECONDS);
    }
    assertThat(StatementParts.ofPath(getState()).countRowParts(0, 300_000, List.of(), 0.01))
        .isEqualTo(1);

    for (int index = 0; index < 3; index++) {
      sampler.recordWindow(nowSeconds++, 160_000, 4 * ROUND_TRIP_SECONDS);
    }
    assertThat(StatementParts.ofPath(getState()).countRowParts(0, 400_000, List.of(), 0.01))
        .isEqualTo(8);
  }

  @Test
  void defaultBandwidthHasNoAge() {
    assertThat(sampler.getLink().getBandwidthAgeSeconds(nowSeconds)).isInfinite();
    sampler.recordSaturatedTransfer(nowSeconds, 1e6, 4);
    sampler.recordSaturatedTransfer(nowSeconds, 1e6, 4);
    assertThat(sampler.getLink().getBandwidthAgeSeconds(nowSeconds + 2)).isEqualTo(2);

    nowSeconds += 100;
    assertThat(getState().bytesPerSecond()).isGreaterThan(1e6);
    assertThat(sampler.getLink().getBandwidthAgeSeconds(nowSeconds)).isInfinite();
  }

  @Test
  void lowersBandwidthOnlyForDelaysThatTheSenderCannotExplain() {
    for (int index = 0; index < 10; index++) {
      sampler.recordResult(nowSeconds++, 100_000, 1.35 * ROUND_TRIP_SECONDS);
      sampler.recordResult(nowSeconds++, 84_000, 3 * ROUND_TRIP_SECONDS);
    }
    assertThat(getState().bytesPerSecond()).isGreaterThan(1e7);
    sampler.recordResult(nowSeconds, 1e6, 10);
    sampler.recordResult(nowSeconds, 1e6, 10);
    assertThat(getState().bytesPerSecond()).isCloseTo(1e5, withinPercentage(15));
  }

  @Test
  void followsDropAndRecoveryOfPathInUse() {
    scheduler.recordUse(nowSeconds);
    runProbes(5, 12.5e6);
    runProbes(2, 1.25e6);
    assertThat(getState().bytesPerSecond()).isCloseTo(1.25e6, withinPercentage(10));
    runProbes(3, 12.5e6);
    assertThat(getState().bytesPerSecond()).isGreaterThan(1e7);
    runProbes(5, 12.5e6);
    assertThat(runProbes(60, 12.5e6)).isZero();
  }

  @Test
  void keepsBandwidthOfServerThatPacesItsAnswers() {
    scheduler.recordUse(nowSeconds);
    assertThat(runProbes(20, PACED_BYTES_PER_SECOND)).isPositive();
    assertThat(getState().bytesPerSecond()).isGreaterThan(1e7);
  }

  @Test
  void keepsALowRateForAsLongAsItHasLastedUnlessATransferIsFaster() {
    for (int transferIndex = 0; transferIndex < 5; transferIndex++) {
      runProbes(20, PACED_BYTES_PER_SECOND);
      for (int index = 0; index < 3; index++) {
        sampler.recordSaturatedTransfer(nowSeconds++, 1e6, 1);
      }
    }
    runProbes(80, PACED_BYTES_PER_SECOND);
    assertThat(getState().bytesPerSecond()).isLessThan(1.1e6);
    sampler.recordResult(nowSeconds, 12e6, 1.5);
    assertThat(getState().bytesPerSecond()).isGreaterThan(5e6);
  }

  @Test
  void keepsALowRateForFourSecondsAndForgetsItInTenMore() {
    sampler.recordSaturatedTransfer(nowSeconds, 1e6, 1);
    sampler.recordSaturatedTransfer(nowSeconds, 1e6, 1);
    runProbes(4, PACED_BYTES_PER_SECOND);
    assertThat(getState().bytesPerSecond()).isLessThan(1.1e6);
    runProbes(10, PACED_BYTES_PER_SECOND);
    assertThat(getState().bytesPerSecond()).isGreaterThan(8e6);
    runProbes(20, PACED_BYTES_PER_SECOND);
    assertThat(runProbes(60, PACED_BYTES_PER_SECOND)).isZero();
  }

  @Test
  void keepsALowRateForTenSecondsAndThenForgetsItIfPacedProbesCannotTestIt() {
    sampler.recordSaturatedTransfer(nowSeconds, 1e6, 1);
    sampler.recordSaturatedTransfer(nowSeconds, 1e6, 1);
    runProbes(10, PACED_BYTES_PER_SECOND);
    assertThat(getState().bytesPerSecond()).isLessThan(1.1e6);
    runProbes(34, PACED_BYTES_PER_SECOND);
    assertThat(getState().bytesPerSecond()).isGreaterThan(8e6);
    runProbes(20, PACED_BYTES_PER_SECOND);
    assertThat(runProbes(60, PACED_BYTES_PER_SECOND)).isZero();
  }

  @Test
  void retestsTheLowestRateAtOnce() {
    for (int index = 0; index < 3; index++) {
      sampler.recordSaturatedTransfer(nowSeconds++, 10, 1);
    }
    assertThat(getState().bytesPerSecond()).isLessThan(3_000);
    runProbes(2, 12.5e6);
    assertThat(getState().bytesPerSecond()).isGreaterThan(1e7);
  }

  /** Returns the bytes of padding that were sent. */
  private double runProbes(double seconds, double bytesPerSecond) {
    double sentByteCount = 0;
    for (double endSeconds = nowSeconds + seconds; nowSeconds < endSeconds; nowSeconds += 0.05) {
      int byteCount = scheduler.chooseProbe(nowSeconds, sampler.getLink());
      if (byteCount > 0) {
        double elapsedSeconds = ROUND_TRIP_SECONDS + byteCount / bytesPerSecond;
        nowSeconds += elapsedSeconds;
        sentByteCount += byteCount;
        sampler.recordPadding(nowSeconds, byteCount, elapsedSeconds);
      }
    }
    return sentByteCount;
  }

  private LinkState getState() {
    return sampler.getLink().getState(nowSeconds);
  }
}
