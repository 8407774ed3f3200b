package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * Measures the path from a server from the times of its results. The server's acknowledgements and
 * TCP state are not visible.
 */
public final class ResultSampler {
  /** Fits TCP's initial window, so a probe's padding needs no further round trip. */
  static final int MAX_PADDING_BYTE_COUNT = 11_000;

  /** A delay near a round trip is more likely a retransmission or a small window than the link. */
  private static final double MAX_PADDING_DELAY_FRACTION = 0.8;

  /**
   * BBR paces a quiet connection at about three initial windows in a round trip, whatever the link
   * could carry. That delays a whole window by this fraction of a round trip, at least and at most.
   */
  private static final double MIN_PACING_FRACTION = 0.1;

  private static final double MAX_PACING_FRACTION = 0.45;

  /** A smaller result arrives within TCP's first window, and says nothing about the path. */
  private static final double MIN_RESULT_BYTE_COUNT = 1.5 * LinkState.FIRST_FLIGHT_BYTE_COUNT;

  private final LinkEstimator link = new LinkEstimator(/* isPaced= */ false);
  private final SampleWindow initialRates = new SampleWindow(5);
  private final SampleWindow pacingFractions = new SampleWindow(30);

  public LinkEstimator getLink() {
    return link;
  }

  /** Records a whole result that arrived {@code elapsedSeconds} after its statement was sent. */
  public void recordResult(double nowSeconds, double byteCount, double elapsedSeconds) {
    double rampUpSeconds = recordWindow(nowSeconds, byteCount, elapsedSeconds);
    if (byteCount >= MIN_RESULT_BYTE_COUNT) {
      double roundTripSeconds = link.getRoundTrip().getSeconds();
      double seconds = Math.max(0, elapsedSeconds - roundTripSeconds);
      // One more round trip may be a retransmission, a large statement or the server's pacing.
      link.addSample(nowSeconds, byteCount, seconds - rampUpSeconds - roundTripSeconds, seconds);
    }
  }

  /**
   * Like {@link #recordResult}, for a result that has shared the path, and so shows the window of
   * its connection but not the bandwidth. Returns the time that this window explains.
   */
  public double recordWindow(double nowSeconds, double byteCount, double elapsedSeconds) {
    if (byteCount < MIN_RESULT_BYTE_COUNT) {
      return 0;
    }
    double roundTripSeconds = link.getRoundTrip().getSeconds();
    double seconds = Math.max(0, elapsedSeconds - roundTripSeconds);
    double bytesPerSecond = link.getRate(nowSeconds);
    // The initial rate is the lowest one, from that of a cold connection on, that fits the time.
    double initialRate = link.computeColdBytesPerSecond();
    while (initialRate < bytesPerSecond
        && byteCount / bytesPerSecond
                + link.predictRampUpSeconds(nowSeconds, initialRate, byteCount)
            > seconds + roundTripSeconds / 2) {
      initialRate *= 2;
    }
    double rampUpSeconds = link.predictRampUpSeconds(nowSeconds, initialRate, byteCount);
    // A result that has not waited for an acknowledgement shows only a lower bound.
    initialRates.addSample(
        seconds < roundTripSeconds / 2
            ? Math.max(initialRate, initialRates.computeQuantile(0.5, initialRate))
            : initialRate);
    link.setInitialRate(initialRates.computeQuantile(0.5, initialRate));
    return rampUpSeconds;
  }

  /** Records an interval of a running transfer throughout which the server waited for the path. */
  public void recordSaturatedTransfer(double nowSeconds, double byteCount, double seconds) {
    link.addSaturatedSample(nowSeconds, Math.max(1, byteCount), seconds);
  }

  /** Records a probe whose answer had {@code byteCount} bytes of padding. */
  public void recordPadding(double nowSeconds, double byteCount, double elapsedSeconds) {
    double roundTripSeconds = link.getRoundTrip().getSeconds();
    double seconds = Math.max(0, elapsedSeconds - roundTripSeconds);
    double windowSeconds = roundTripSeconds * byteCount / MAX_PADDING_BYTE_COUNT;
    pacingFractions.addSample(seconds / windowSeconds);
    boolean isServerPaced = pacingFractions.computeQuantile(0.1, 0) > MIN_PACING_FRACTION;
    boolean isSenderLimited =
        seconds > MAX_PADDING_DELAY_FRACTION * roundTripSeconds
            || (isServerPaced && seconds < MAX_PACING_FRACTION * windowSeconds);
    link.addSample(nowSeconds, byteCount, isSenderLimited ? 0 : seconds, seconds);
  }
}
