package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * Measures the link to another node from the acknowledgements of its messages.
 *
 * <p>A message occupies the bottleneck from the later of the previous acknowledgement and its own
 * send time plus one round trip, until its own acknowledgement. Bytes divided by that time measure
 * bandwidth whether or not the sender kept the link busy.
 */
public final class DeliverySampler {
  /** Smaller messages have their own connection, whose pacing hides rates above 1 MB/s. */
  static final int MIN_BULK_BYTE_COUNT = 14 << 10;

  static final double MAX_SMALL_MESSAGE_BYTES_PER_SECOND = 1e6;

  /** BBR paces at this multiple of its window's rate after a restart. */
  private static final double STARTUP_PACING_GAIN = 2.89;

  private final LinkEstimator link = new LinkEstimator(/* isPaced= */ true);
  private double senderBytesPerSecond = Double.POSITIVE_INFINITY;
  private double lastAckSeconds = Double.NEGATIVE_INFINITY;
  private double probeSeconds = Double.NEGATIVE_INFINITY;
  private double burstByteCount;
  private double burstStartBytesPerSecond = Double.POSITIVE_INFINITY;
  private double windowByteCount;
  private double windowSeconds;
  private double windowRampUpSeconds;
  private double previousWindowBytesPerSecond = Double.POSITIVE_INFINITY;

  public LinkEstimator getLink() {
    return link;
  }

  /** Ignores a delay that our own queued bytes explain, because it is counted as bandwidth. */
  public void recordRoundTrip(double nowSeconds, double seconds) {
    double ownByteCount =
        Math.max(
            link.getUnackedByteCount(), nowSeconds - lastAckSeconds < seconds ? burstByteCount : 0);
    double excessSeconds = seconds - getRoundTripSeconds();
    if (!link.hasSettledRoundTrip()
        || excessSeconds < link.getRoundTrip().getNoiseSeconds()
        || ownByteCount / link.getRate(nowSeconds) < excessSeconds / 4) {
      link.recordRoundTrip(nowSeconds, seconds);
    }
  }

  /**
   * Records a message that was acknowledged now, {@code elapsedSeconds} after it was sent.
   *
   * @param unackedByteCount the bytes that still await an acknowledgement
   */
  public void recordDelivery(
      double nowSeconds, double byteCount, double elapsedSeconds, double unackedByteCount) {
    link.setUnackedByteCount(unackedByteCount);
    link.setStalledRate(nowSeconds, Double.POSITIVE_INFINITY);
    double earliestAckSeconds = nowSeconds - elapsedSeconds + getRoundTripSeconds();
    double seconds = nowSeconds - earliestAckSeconds;
    if (byteCount < MIN_BULK_BYTE_COUNT && windowByteCount == 0) {
      boolean canMeasure =
          link.getRate(nowSeconds) < MAX_SMALL_MESSAGE_BYTES_PER_SECOND
              && unackedByteCount == 0
              && earliestAckSeconds > lastAckSeconds;
      link.addSample(nowSeconds, byteCount, canMeasure ? seconds : 0, seconds);
      lastAckSeconds = nowSeconds;
      return;
    }
    if (unackedByteCount > 0 && byteCount > seconds * link.getRate(nowSeconds)) {
      // A delay of a later message in the window must not hide that this one was fast.
      link.addSample(nowSeconds, byteCount, 0, seconds);
    }
    if (earliestAckSeconds > lastAckSeconds + getRoundTripSeconds()) {
      // BBR paces a message on the bulk connection from its first byte.
      burstByteCount = LinkState.FIRST_FLIGHT_BYTE_COUNT;
      burstStartBytesPerSecond = senderBytesPerSecond;
    }
    windowRampUpSeconds +=
        link.predictRampUpSeconds(nowSeconds, burstStartBytesPerSecond, burstByteCount + byteCount)
            - link.predictRampUpSeconds(nowSeconds, burstStartBytesPerSecond, burstByteCount);
    burstByteCount += byteCount;
    windowByteCount += byteCount;
    windowSeconds += Math.max(0, Math.min(seconds, nowSeconds - lastAckSeconds));
    lastAckSeconds = nowSeconds;
    if (unackedByteCount == 0 || windowSeconds >= link.getLossRepairSeconds()) {
      closeWindow(nowSeconds, unackedByteCount == 0);
    }
  }

  /**
   * Records the sender's state; to be called several times a second while bytes are unacknowledged.
   *
   * @param oldestByteCount the size of the oldest unacknowledged message
   * @param stalledSeconds how long those bytes have seen no acknowledgement
   * @param tcpBytesPerSecond the rate that TCP's window and pacing allow now
   */
  public void recordSenderState(
      double nowSeconds,
      double unackedByteCount,
      double oldestByteCount,
      double stalledSeconds,
      double tcpBytesPerSecond) {
    // The state is a poll behind the probes and acknowledgements.
    if (nowSeconds - Math.max(lastAckSeconds, probeSeconds) > link.getLossRepairSeconds()) {
      link.setUnackedByteCount(unackedByteCount);
    }
    if (unackedByteCount == 0) {
      setSenderRate(Math.max(link.computeColdBytesPerSecond() / 8, tcpBytesPerSecond));
    }
    double excessSeconds =
        Math.min(stalledSeconds, nowSeconds - lastAckSeconds)
            - link.getLossRepairSeconds()
            - link.predictRampUpSeconds(nowSeconds, senderBytesPerSecond, oldestByteCount);
    // A small message that is overdue has more likely been lost twice.
    boolean isOverdue =
        unackedByteCount >= MIN_BULK_BYTE_COUNT
            && excessSeconds > 2 * oldestByteCount / link.getRate(nowSeconds);
    link.setStalledRate(
        nowSeconds,
        isOverdue
            ? Math.max(oldestByteCount, MIN_BULK_BYTE_COUNT) / stalledSeconds
            : Double.POSITIVE_INFINITY);
  }

  /**
   * Records a probe, and returns whether TCP must first forget its pacing rate. Otherwise the probe
   * would measure the rate that BBR kept from an earlier congestion.
   */
  public boolean recordProbe(double nowSeconds, int byteCount, boolean allowsRestart) {
    link.setUnackedByteCount(byteCount);
    probeSeconds = nowSeconds;
    if (!allowsRestart
        || (!link.isDegraded(nowSeconds)
            && senderBytesPerSecond >= 0.8 * link.getRate(nowSeconds))) {
      return false;
    }
    setSenderRate(senderBytesPerSecond * STARTUP_PACING_GAIN);
    return true;
  }

  private void setSenderRate(double bytesPerSecond) {
    senderBytesPerSecond = bytesPerSecond;
    link.setInitialRate(bytesPerSecond);
  }

  /**
   * The repair of a loss releases many acknowledgements at once, so a window that follows another
   * in one transfer proves no higher rate than that one, unless it is long itself.
   */
  private void closeWindow(double nowSeconds, boolean isLastWindow) {
    double maxSeconds =
        windowSeconds >= link.getLossRepairSeconds()
            ? windowSeconds
            : Math.max(windowSeconds, windowByteCount / previousWindowBytesPerSecond);
    // The ramp-up is a prediction, so twice as much of the time may be the sender's.
    link.addSample(
        nowSeconds, windowByteCount, windowSeconds - 2 * windowRampUpSeconds, maxSeconds);
    previousWindowBytesPerSecond =
        isLastWindow ? Double.POSITIVE_INFINITY : windowByteCount / windowSeconds;
    windowByteCount = 0;
    windowSeconds = 0;
    windowRampUpSeconds = 0;
  }

  private double getRoundTripSeconds() {
    return link.getRoundTrip().getSeconds();
  }
}
