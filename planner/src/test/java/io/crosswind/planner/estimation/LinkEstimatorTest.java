package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkEstimatorTest {
  private static final double ROUND_TRIP_SECONDS = 0.1;

  private final LinkEstimator link = new LinkEstimator();
  private double nowSeconds;

  @BeforeEach
  void measureTenMegabytesPerSecond() {
    recordRoundTrips(ROUND_TRIP_SECONDS, 5);
    transfer(1e6, 0.1);
  }

  @Test
  void measuresBandwidthApartFromRoundTrip() {
    assertThat(getBytesPerSecond()).isCloseTo(1e7, withinPercentage(1));
  }

  @Test
  void keepsBandwidthAfterApplicationLimitedTransfers() {
    for (int index = 0; index < 20; index++) {
      transfer(15_000, 0.004);
    }
    assertThat(getBytesPerSecond()).isCloseTo(1e7, withinPercentage(1));
  }

  @Test
  void keepsBandwidthWhenRampUpExplainsSlowTransfer() {
    link.recordSenderState(nowSeconds, 0, 0, 1.4e5);
    transfer(100_000, 0.3);
    assertThat(getBytesPerSecond()).isCloseTo(1e7, withinPercentage(1));
    assertThat(link.getState(nowSeconds).predictSeconds(100_000)).isGreaterThan(0.25);
  }

  @Test
  void infersColdConnectionsFromWholeTransfers() {
    for (int index = 0; index < 5; index++) {
      link.recordTransfer(nowSeconds++, 84_000, 3 * ROUND_TRIP_SECONDS);
    }
    assertThat(getBytesPerSecond()).isCloseTo(1e7, withinPercentage(1));
    assertThat(link.getState(nowSeconds).predictSeconds(84_000)).isCloseTo(0.25, within(0.02));
    link.recordTransfer(nowSeconds, 1e6, 10);
    assertThat(getBytesPerSecond()).isCloseTo(1e5, withinPercentage(15));
  }

  @Test
  void assumesSlowStartOnServerPathBeforeAnyResult() {
    LinkEstimator path = LinkEstimator.createForServerPath();
    path.recordRoundTrip(nowSeconds, ROUND_TRIP_SECONDS);
    assertThat(path.getState(nowSeconds).predictSeconds(11_000)).isCloseTo(0.05, within(0.01));
    assertThat(path.getState(nowSeconds).predictSeconds(17_000)).isCloseTo(0.15, within(0.01));
    assertThat(path.getState(nowSeconds).predictSeconds(84_000)).isCloseTo(0.25, within(0.02));
    for (int index = 0; index < 3; index++) {
      path.recordTransfer(nowSeconds++, 40_000, 1.05 * ROUND_TRIP_SECONDS);
    }
    assertThat(path.getState(nowSeconds).predictSeconds(40_000)).isCloseTo(0.05, within(0.01));
  }

  @Test
  void keepsBandwidthOfServerPathAfterPacedResults() {
    LinkEstimator path = LinkEstimator.createForServerPath();
    path.recordRoundTrip(nowSeconds, ROUND_TRIP_SECONDS);
    for (int index = 0; index < 10; index++) {
      path.recordTransfer(nowSeconds++, 100_000, 1.35 * ROUND_TRIP_SECONDS);
    }
    assertThat(path.getState(nowSeconds).bytesPerSecond()).isGreaterThan(1e7);
  }

  @Test
  void ignoresOneRetransmissionButFollowsTwoSlowTransfers() {
    transfer(15_000, 0.15);
    transfer(15_000, 0.002);
    assertThat(getBytesPerSecond()).isGreaterThan(9e6);
    long changeCount = link.getChangeCount();
    transfer(50_000, 0.05);
    transfer(50_000, 0.05);
    assertThat(getBytesPerSecond()).isCloseTo(1e6, withinPercentage(10));
    assertThat(link.getChangeCount()).isGreaterThan(changeCount);
  }

  @Test
  void forgetsRetransmissionsThatCleanTransfersSeparate() {
    for (int index = 0; index < 5; index++) {
      transfer(15_000, 0.15);
      transfer(15_000, 0.002);
    }
    assertThat(getBytesPerSecond()).isGreaterThan(9e6);
  }

  @Test
  void lowersBandwidthBeforeStalledTransferEnds() {
    link.recordSenderState(nowSeconds + 1, 200_000, 1, 1e7);
    assertThat(getBytesPerSecond()).isCloseTo(200_000, withinPercentage(1));
  }

  @Test
  void measuresPipelinedMessagesAtTheLinkRate() {
    for (int index = 0; index < 100; index++) {
      nowSeconds += 0.05;
      link.recordDelivery(nowSeconds, 100_000, 0.5);
    }
    assertThat(getBytesPerSecond()).isCloseTo(2e6, withinPercentage(5));
    assertThat(link.getState(nowSeconds).roundTripSeconds()).isEqualTo(ROUND_TRIP_SECONDS);
  }

  @Test
  void followsRoundTripStepWithoutMovingBandwidth() {
    recordRoundTrips(0.3, 3);
    assertThat(link.getState(nowSeconds).roundTripSeconds()).isEqualTo(0.3);
    assertThat(getBytesPerSecond()).isCloseTo(1e7, withinPercentage(1));
  }

  @Property(seed = "1", tries = 30)
  void keepsProbesWithinBudget(@ForAll @DoubleRange(min = 1e5, max = 1e8) double bytesPerSecond) {
    var probedLink = new LinkEstimator();
    var prober = new BandwidthProber(probedLink, 5);
    double steadyByteCount = 0;
    for (double seconds = 0; seconds < 660; seconds += 0.05) {
      prober.recordUse(seconds);
      probedLink.recordRoundTrip(seconds, ROUND_TRIP_SECONDS);
      probedLink.recordSenderState(seconds, 0, 0, bytesPerSecond);
      int byteCount = prober.chooseProbe(seconds).map(BandwidthProber.Probe::byteCount).orElse(0);
      if (byteCount > 0) {
        double elapsedSeconds = ROUND_TRIP_SECONDS + byteCount / bytesPerSecond;
        seconds += elapsedSeconds;
        probedLink.recordDelivery(seconds, byteCount, elapsedSeconds);
        steadyByteCount += seconds > 60 ? byteCount : 0;
      }
    }
    assertThat(steadyByteCount / 600).isBetween(1.0, 0.004 * bytesPerSecond);
    assertThat(probedLink.getState(660).bytesPerSecond())
        .isCloseTo(bytesPerSecond, withinPercentage(30));
  }

  @Test
  void findsDropAndRecoveryOfLinkInUseWithoutATransfer() {
    var prober = new BandwidthProber(link, 1);
    runProbes(prober, 60, 1e7);
    assertThat(runProbes(prober, 10, 1e7)).isZero();
    prober.recordUse(nowSeconds);
    assertThat(runProbes(prober, 5, 1e7) / 5).isBetween(1e3, 2e3);
    runProbes(prober, 1.6, 1e6);
    assertThat(getBytesPerSecond()).isLessThan(2e6);
    runProbes(prober, 8, 1e6);
    assertThat(getBytesPerSecond()).isLessThan(2e6);
    runProbes(prober, 3, 1e7);
    assertThat(getBytesPerSecond()).isGreaterThan(9e6);
  }

  @Test
  void searchesAgainAfterTwoLowRatesThatDisagree() {
    var prober = new BandwidthProber(link, 20);
    runProbes(prober, 10, 1e6);
    runProbes(prober, 20, 3e6);
    assertThat(runProbes(prober, 45, 1e7)).isGreaterThan(200_000);
    assertThat(getBytesPerSecond()).isGreaterThan(8e6);
  }

  @Test
  void checksOneLateSentinelWithAnotherInsteadOfAProbe() {
    var prober = new BandwidthProber(link, 1);
    runProbes(prober, 60, 1e7);
    prober.recordUse(nowSeconds);
    runProbes(prober, 5, 1e7);
    link.recordDelivery(nowSeconds, 1300, ROUND_TRIP_SECONDS + 0.02);
    assertThat(runProbes(prober, 0.5, 1e7)).isBetween(2e3, 4e3);
    assertThat(getBytesPerSecond()).isGreaterThan(9e6);
  }

  /** Returns the bytes of the probes that were sent. */
  private double runProbes(BandwidthProber prober, double seconds, double bytesPerSecond) {
    double sentByteCount = 0;
    for (double endSeconds = nowSeconds + seconds; nowSeconds < endSeconds; nowSeconds += 0.05) {
      link.recordSenderState(nowSeconds, 0, 0, 1e7);
      int byteCount =
          prober.chooseProbe(nowSeconds).map(BandwidthProber.Probe::byteCount).orElse(0);
      if (byteCount > 0) {
        double elapsedSeconds = ROUND_TRIP_SECONDS + byteCount / bytesPerSecond;
        nowSeconds += elapsedSeconds;
        sentByteCount += byteCount;
        link.recordDelivery(nowSeconds, byteCount, elapsedSeconds);
      }
    }
    return sentByteCount;
  }

  private void recordRoundTrips(double seconds, int count) {
    for (int index = 0; index < count; index++) {
      nowSeconds += 0.4;
      link.recordRoundTrip(nowSeconds, seconds);
    }
  }

  private void transfer(double byteCount, double excessSeconds) {
    nowSeconds += 1;
    link.recordDelivery(nowSeconds, byteCount, ROUND_TRIP_SECONDS + excessSeconds);
    link.recordSenderState(
        nowSeconds, 0, 0, link.getState(nowSeconds).initialBytesPerSecond() < 1e6 ? 1.4e5 : 1e9);
  }

  private double getBytesPerSecond() {
    return link.getState(nowSeconds).bytesPerSecond();
  }
}
