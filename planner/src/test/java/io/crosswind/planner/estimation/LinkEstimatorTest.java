package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.cost.LinkState;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Test;

/** Runs the sampler, the estimator and the scheduler of a link between nodes together. */
class LinkEstimatorTest {
  private static final double ROUND_TRIP_SECONDS = 0.1;
  private static final double TICK_SECONDS = 0.25;

  /** A FIFO bottleneck whose ends may wait for a core. */
  private static final class TestLink {
    final DeliverySampler sampler = new DeliverySampler();
    final ProbeScheduler scheduler = ProbeScheduler.createForLink();
    final SplittableRandom random;
    double bytesPerSecond = 1e7;
    double roundTripSeconds = ROUND_TRIP_SECONDS;
    double meanCpuDelaySeconds;
    double jitterSeconds;
    double lossRate;
    boolean isInUse;
    double nowSeconds;

    TestLink(long seed) {
      random = new SplittableRandom(seed);
    }

    static TestLink createMeasured() {
      var link = new TestLink(1);
      link.runProbes(10);
      return link;
    }

    /** Returns the probes' bytes per second. */
    double runProbes(double seconds) {
      double byteCount = 0;
      for (double end = nowSeconds + seconds; nowSeconds < end; nowSeconds += TICK_SECONDS) {
        if (isInUse) {
          scheduler.recordUse(nowSeconds);
        }
        sampler.recordRoundTrip(nowSeconds, drawRoundTripSeconds());
        int probeByteCount = scheduler.chooseProbe(nowSeconds, sampler.getLink());
        if (probeByteCount > 0) {
          byteCount += probeByteCount;
          deliverMessage(probeByteCount, probeByteCount / bytesPerSecond);
        }
      }
      return byteCount / seconds;
    }

    void deliverMessage(double byteCount, double linkSeconds) {
      boolean hasLoss = lossRate > 0 && random.nextDouble() < lossRate * byteCount / 1400;
      double elapsedSeconds =
          drawRoundTripSeconds() + linkSeconds + (hasLoss ? roundTripSeconds : 0);
      nowSeconds += elapsedSeconds;
      sampler.recordDelivery(nowSeconds, byteCount, elapsedSeconds, 0);
    }

    double drawRoundTripSeconds() {
      return roundTripSeconds
          + meanCpuDelaySeconds * random.nextExponential()
          + jitterSeconds * (random.nextDouble() + random.nextDouble()) / 2;
    }

    double getEstimate() {
      return sampler.getLink().getState(nowSeconds).bytesPerSecond();
    }
  }

  @Property(seed = "1", tries = 40)
  void measuresAnyRateWithinTheBudget(@ForAll @DoubleRange(min = 5, max = 8) double exponent) {
    var link = new TestLink(1);
    link.bytesPerSecond = Math.pow(10, exponent);
    link.isInUse = true;
    link.runProbes(60);
    assertThat(link.runProbes(600)).isBetween(1.0, 0.006 * link.bytesPerSecond);
    assertThat(link.getEstimate()).isCloseTo(link.bytesPerSecond, withinPercentage(35));
  }

  @Property(seed = "2", tries = 40)
  void followsDropAndRecoveryWithinFiveSeconds(
      @ForAll @DoubleRange(min = 4, max = 50) double dropRatio) {
    TestLink link = TestLink.createMeasured();
    link.isInUse = true;
    link.bytesPerSecond /= dropRatio;
    link.runProbes(5);
    assertThat(link.getEstimate()).isCloseTo(link.bytesPerSecond, withinPercentage(50));
    link.isInUse = false;
    link.runProbes(60);
    assertThat(link.getEstimate()).isCloseTo(link.bytesPerSecond, withinPercentage(50));
    link.bytesPerSecond = 1e7;
    link.runProbes(5);
    assertThat(link.getEstimate()).isGreaterThan(link.bytesPerSecond / 2);
  }

  @Property(seed = "3", tries = 100)
  void holdsNoLowRateAfterStartOnBusyCores(
      @ForAll long seed, @ForAll @DoubleRange(min = 0.01, max = 1) double meanCpuDelaySeconds) {
    var link = new TestLink(seed);
    link.isInUse = true;
    link.meanCpuDelaySeconds = meanCpuDelaySeconds;
    link.runProbes(60);
    link.meanCpuDelaySeconds = 0;
    link.runProbes(15);
    assertThat(link.getEstimate()).isGreaterThan(link.bytesPerSecond / 3);
  }

  @Test
  void firstStateRecoversFromAStartOnBusyCores() {
    for (int seed = 0; seed < 100; seed++) {
      var link = new TestLink(seed);
      var first = new FirstLinkState();
      link.isInUse = true;
      link.meanCpuDelaySeconds = 1;
      link.runProbes(60);
      first.updateState(link.sampler.getLink().getState(link.nowSeconds));
      link.meanCpuDelaySeconds = 0;
      link.runProbes(15);
      assertThat(
              first.updateState(link.sampler.getLink().getState(link.nowSeconds)).bytesPerSecond())
          .isGreaterThan(link.bytesPerSecond / 3);
    }
  }

  @Test
  void isNeverOffThreefoldOnAFastLinkWithJitter() {
    var link = new TestLink(1);
    link.bytesPerSecond = 25e6;
    link.roundTripSeconds = 0.18;
    link.jitterSeconds = 0.018;
    link.isInUse = true;
    link.runProbes(60);
    for (int second = 0; second < 3600; second++) {
      link.runProbes(1);
      assertThat(link.getEstimate() / link.bytesPerSecond).isBetween(1 / 3.0, 3.0);
    }
  }

  /** Congestion brings delay, jitter and loss, which hide the little time that a probe takes. */
  @Test
  void isRarelyOffThreefoldForFiveSecondsUnderCongestion() {
    int longErrorCount = 0;
    int episodeCount = 500;
    for (int seed = 0; seed < episodeCount / 10; seed++) {
      var link = new TestLink(seed);
      SplittableRandom random = link.random;
      double baseSeconds = random.nextDouble(0.06, 0.18);
      link.isInUse = true;
      for (int episode = 0; episode <= 10; episode++) {
        boolean isCongested = episode % 2 == 1;
        link.roundTripSeconds = baseSeconds * (isCongested ? random.nextDouble(1, 1.5) : 1);
        link.jitterSeconds = isCongested ? baseSeconds / 10 : 0;
        link.lossRate = isCongested ? random.nextDouble(0.01) : 0;
        link.bytesPerSecond = 1.25e7 * (isCongested ? random.nextDouble(0.05, 0.25) : 1);
        double rightSeconds = link.nowSeconds;
        boolean hasLongError = false;
        for (double end = link.nowSeconds + (isCongested ? 15 : 35); link.nowSeconds < end; ) {
          link.runProbes(TICK_SECONDS);
          if (Math.abs(Math.log(link.getEstimate() / link.bytesPerSecond)) < Math.log(3)) {
            rightSeconds = link.nowSeconds;
          }
          hasLongError |= link.nowSeconds - rightSeconds > 5;
        }
        longErrorCount += hasLongError ? 1 : 0;
      }
    }
    assertThat(longErrorCount).isLessThan(episodeCount / 100);
  }

  @Test
  void replacesAFirstStateThatBusyCoresHaveSpoiled() {
    var first = new FirstLinkState();
    first.updateState(new LinkState(true, 0.9, 2_000, 2_000, 0.1, 1e6, 1));
    first.updateState(LinkState.of(0.1, 1e7));

    assertThat(first.updateState(LinkState.of(0.15, 1e6))).isEqualTo(LinkState.of(0.1, 1e7));
    assertThat(first.updateState(LinkState.of(0.09, 1.1e7))).isEqualTo(LinkState.of(0.1, 1e7));
  }

  @Test
  void keepsBandwidthWhileTheLocalCpuIsSaturated() {
    TestLink link = TestLink.createMeasured();
    link.sampler.getLink().setCpuSaturated(true);
    for (int index = 0; index < 10; index++) {
      link.deliverMessage(100_000, 1);
    }
    link.sampler.recordSenderState(link.nowSeconds + 2, 200_000, 200_000, 2, 1e7);
    assertThat(link.getEstimate()).isGreaterThan(9e6);
  }

  @Test
  void sendsNothingOverAnUnusedHealthyLink() {
    assertThat(TestLink.createMeasured().runProbes(60)).isZero();
  }

  @Test
  void keepsBandwidthWhenRampUpExplainsSlowTransfers() {
    TestLink link = TestLink.createMeasured();
    link.sampler.recordSenderState(link.nowSeconds, 0, 0, 0, 1.4e5);
    for (int index = 0; index < 3; index++) {
      link.nowSeconds++;
      link.deliverMessage(100_000, 0.3);
    }
    assertThat(link.getEstimate()).isGreaterThan(9e6);
    assertThat(link.sampler.getLink().getState(link.nowSeconds).predictSeconds(100_000))
        .isGreaterThan(0.25);
  }

  @Test
  void ignoresDelaysThatDoNotScaleWithTheSize() {
    TestLink link = TestLink.createMeasured();
    link.deliverMessage(15_000, 0.15);
    link.deliverMessage(30_000, 0.15);
    link.deliverMessage(15_000, 0.002);
    assertThat(link.getEstimate()).isGreaterThan(9e6);
    long changeCount = link.sampler.getLink().getChangeCount();
    link.deliverMessage(50_000, 0.05);
    link.deliverMessage(100_000, 0.1);
    assertThat(link.getEstimate()).isCloseTo(1e6, withinPercentage(10));
    assertThat(link.sampler.getLink().getChangeCount()).isGreaterThan(changeCount);
  }

  @Test
  void lowersBandwidthDuringAStallAndRetestsItAfterwards() {
    TestLink link = TestLink.createMeasured();
    link.nowSeconds += 2;
    link.sampler.recordSenderState(link.nowSeconds, 2e6, 200_000, 1, 1e7);
    assertThat(link.getEstimate()).isCloseTo(200_000, withinPercentage(1));
    link.sampler.recordDelivery(link.nowSeconds, 200_000, 1, 0);
    link.runProbes(1);
    assertThat(link.getEstimate()).isGreaterThan(9e6);
  }

  @Test
  void measuresPipelinedMessagesAtTheLinkRate() {
    TestLink link = TestLink.createMeasured();
    for (int index = 0; index < 100; index++) {
      link.nowSeconds += 0.05;
      link.sampler.recordDelivery(link.nowSeconds, 100_000, 0.5, 900_000);
    }
    assertThat(link.getEstimate()).isCloseTo(2e6, withinPercentage(5));
  }

  @Test
  void followsRoundTripStepWithoutMovingBandwidth() {
    TestLink link = TestLink.createMeasured();
    link.isInUse = true;
    link.roundTripSeconds = 0.3;
    link.runProbes(5);
    assertThat(link.sampler.getLink().getState(link.nowSeconds).roundTripSeconds())
        .isCloseTo(0.3, within(1e-9));
    assertThat(link.getEstimate()).isGreaterThan(9e6);
  }

  @Test
  void slowLinkKeepsItsMeasuredRateAfterIdleTimeAndRoundTripSteps() {
    var link = new TestLink(1);
    link.bytesPerSecond = 250_000;
    link.isInUse = true;
    link.runProbes(20);
    link.nowSeconds += 40;
    assertThat(link.getEstimate()).isCloseTo(link.bytesPerSecond, withinPercentage(35));
    for (int index = 0; index < 20; index++) {
      link.sampler.recordRoundTrip(link.nowSeconds, 3 * ROUND_TRIP_SECONDS);
    }
    assertThat(link.getEstimate()).isCloseTo(link.bytesPerSecond, withinPercentage(35));
  }

  @Property(seed = "4", tries = 40)
  void keepsSlowRateUntilAMeasurementRefutesIt(
      @ForAll @DoubleRange(min = 4, max = 100) double dropRatio) {
    TestLink link = TestLink.createMeasured();
    link.bytesPerSecond /= dropRatio;
    for (int index = 0; index < 4; index++) {
      link.deliverMessage(link.bytesPerSecond, 1);
    }
    for (int second = 0; second < 300; second++) {
      link.nowSeconds++;
      link.sampler.recordRoundTrip(link.nowSeconds, ROUND_TRIP_SECONDS * (1 + second / 20 % 2));
      assertThat(link.getEstimate()).isCloseTo(link.bytesPerSecond, withinPercentage(50));
    }
    link.bytesPerSecond = 1e7;
    link.runProbes(10);
    assertThat(link.getEstimate()).isGreaterThan(link.bytesPerSecond / 2);
  }

  /** Probes within the budget of such a link take less time than its jitter. */
  @Property(seed = "5", tries = 20)
  void keepsSlowRateOfSharedLinkWithJitter(@ForAll long seed) {
    var link = new TestLink(seed);
    link.scheduler.setPathCount(4);
    link.jitterSeconds = 0.02;
    link.runProbes(10);
    link.bytesPerSecond = 125_000;
    for (int index = 0; index < 4; index++) {
      link.deliverMessage(link.bytesPerSecond, 1);
    }
    for (int second = 0; second < 300; second++) {
      link.runProbes(1);
      assertThat(link.getEstimate()).isLessThan(10 * link.bytesPerSecond);
    }
    assertThat(link.runProbes(600)).isBetween(1.0, 0.006 * link.bytesPerSecond);
  }
}
