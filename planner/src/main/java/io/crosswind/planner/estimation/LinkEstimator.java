package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * Estimates one direction of a path from round trips and from the acknowledgements of transfers.
 *
 * <p>A message occupies the bottleneck from the later of the previous acknowledgement and its own
 * send time plus one round trip, until its own acknowledgement. Bytes divided by that time measure
 * bandwidth whether or not the sender kept the link busy. If the time is within the jitter, or
 * TCP's ramp-up explains most of it, the sample is a lower bound and never lowers the estimate.
 */
public final class LinkEstimator {
  /** Smaller messages have their own connection and pacing, so they measure only slow links. */
  private static final int MIN_QUEUED_BYTE_COUNT = 13 << 10;

  private static final double MIN_TRANSFER_BYTE_COUNT = 60_000;
  private static final double VARIANCE_PER_SECOND = 0.004;
  private static final double MAX_LOG_DEVIATION = 0.4;
  private static final double MIN_TIMING_NOISE_SECONDS = 0.002;
  private static final double MIN_LATE_SECONDS = 0.0005;
  private static final double SAMPLE_LOG_DEVIATION = 0.15;

  /** Deliveries are summed over at least this long, because losses bunch acknowledgements. */
  private static final double MIN_SAMPLE_SECONDS = 0.2;

  /** With two round trips, bounds how long TCP needs to repair one loss. */
  private static final double RETRANSMISSION_TIMEOUT_SECONDS = 0.25;

  private static final double LOSS_HALF_LIFE_SECONDS = 4;
  private static final double LOSS_PRIOR_SEGMENT_COUNT = 100;
  private static final double DEGRADED_FRACTION = 0.6;
  private static final double MIN_BYTES_PER_SECOND = 2000;
  private static final double STARTUP_PACING_GAIN = 2.89;

  /** What the last bandwidth sample showed. */
  public enum SampleKind {
    NONE,
    LOWER_BOUND,
    MEASURED
  }

  private final SampleWindow roundTrips = new SampleWindow(5);
  private final SampleWindow jitters = new SampleWindow(15);
  private final SampleWindow smallMessageDelays = new SampleWindow(15);
  private final SampleWindow inferredInitialRates = new SampleWindow(5);
  private final StepFilter logBandwidth =
      new StepFilter(Math.log(LinkState.UNMEASURED.bytesPerSecond()), VARIANCE_PER_SECOND);
  private double settledRoundTripSeconds = Double.NaN;
  private double roundTripSampleSeconds = Double.NEGATIVE_INFINITY;
  private double initialBytesPerSecond = Double.POSITIVE_INFINITY;
  private double unackedByteCount;
  private boolean isPaced = true;
  private boolean isUp = true;
  private double segmentCount;
  private double lostSegmentCount;
  private double lossUpdateSeconds;
  private double lastAckSeconds = Double.NEGATIVE_INFINITY;
  private double lastSmallAckSeconds = Double.NEGATIVE_INFINITY;
  private double unconfirmedAckSeconds = Double.NEGATIVE_INFINITY;
  private boolean wasLate;

  /** The rate that two late small messages have just implied, or NaN. */
  private double hintedBytesPerSecond = Double.NaN;

  private double pendingByteCount;
  private double pendingSeconds;
  private double pendingRampUpSeconds;
  private double burstByteCount;
  private double burstInitialBytesPerSecond = Double.POSITIVE_INFINITY;
  private SampleKind lastSampleKind = SampleKind.NONE;
  private long changeCount;
  private long hintCount;
  private double hintRoundTripSeconds;
  private double deliveredByteCount;
  private double peakBytesPerSecond;

  /**
   * Returns an estimator for a server's connections: not paced, and in slow start after a pause.
   */
  public static LinkEstimator createForServerPath() {
    var estimator = new LinkEstimator();
    estimator.isPaced = false;
    return estimator;
  }

  public void recordRoundTrip(double nowSeconds, double seconds) {
    roundTripSampleSeconds = nowSeconds;
    double current = getRoundTripSeconds();
    boolean isBehindOwnBytes = nowSeconds - lastAckSeconds < seconds || unackedByteCount > 0;
    if (isBehindOwnBytes && seconds > current * 1.1 && roundTrips.getSampleCount() > 0) {
      // The queue of our own bytes is counted as bandwidth, so it must not count as delay too.
      if (Math.max(unackedByteCount, burstByteCount) / getBytesPerSecond()
          > (seconds - current) / 4) {
        return;
      }
    }
    if (roundTrips.getSampleCount() > 0) {
      jitters.addSample(Math.abs(seconds - current));
    }
    roundTrips.addSample(seconds);
    double updated = getRoundTripSeconds();
    if (Math.abs(updated - hintRoundTripSeconds)
        > 0.004 + 0.08 * hintRoundTripSeconds + getNoiseSeconds()) {
      hintRoundTripSeconds = updated;
      hintCount++;
    }
    if (Double.isNaN(settledRoundTripSeconds)
        || Math.abs(updated - settledRoundTripSeconds)
            > 0.02 + 0.5 * Math.min(updated, settledRoundTripSeconds)) {
      settledRoundTripSeconds = updated;
      changeCount++;
    }
  }

  /** Records a message that was acknowledged now, {@code elapsedSeconds} after it was sent. */
  public void recordDelivery(double nowSeconds, double byteCount, double elapsedSeconds) {
    deliveredByteCount += byteCount;
    if (byteCount < MIN_QUEUED_BYTE_COUNT
        && byteCount / getBytesPerSecond() < 3 * getNoiseSeconds()) {
      recordSmallDelivery(nowSeconds, byteCount, elapsedSeconds - getRoundTripSeconds());
      return;
    }
    double earliestAckSeconds = nowSeconds - elapsedSeconds + getRoundTripSeconds();
    if (earliestAckSeconds > lastAckSeconds + getRoundTripSeconds()) {
      burstByteCount = 0;
      burstInitialBytesPerSecond = initialBytesPerSecond;
    }

    // BBR paces a message on the queued connection from its first byte.
    double pacedByteCount =
        burstByteCount
            + (byteCount < MIN_QUEUED_BYTE_COUNT ? 0 : LinkState.FIRST_FLIGHT_BYTE_COUNT);
    pendingRampUpSeconds +=
        predictRampUpSeconds(burstInitialBytesPerSecond, pacedByteCount + byteCount)
            - predictRampUpSeconds(burstInitialBytesPerSecond, pacedByteCount);
    burstByteCount += byteCount;
    pendingByteCount += byteCount;
    pendingSeconds += Math.max(0, nowSeconds - Math.max(earliestAckSeconds, lastAckSeconds));
    lastAckSeconds = nowSeconds;
    if (pendingSeconds >= Math.max(MIN_SAMPLE_SECONDS, 2 * getRoundTripSeconds())) {
      flushDeliveries(nowSeconds);
    }
  }

  /**
   * Of messages too small to measure the rate, two late ones are a hint and two early ones a
   * recovery.
   */
  private void recordSmallDelivery(double nowSeconds, double byteCount, double excessSeconds) {
    lastSmallAckSeconds = nowSeconds;
    double linkSeconds = byteCount / getBytesPerSecond();
    double delaySeconds = excessSeconds - linkSeconds;
    // Without the bounds, the delay from a wrong estimate of the rate would become the usual one.
    double surpriseSeconds =
        delaySeconds
            - Math.clamp(
                smallMessageDelays.computeQuantile(0.5, 0),
                -getMinLateSeconds() / 2,
                getNoiseSeconds());
    boolean isLate = surpriseSeconds > getMinLateSeconds() + linkSeconds;
    boolean isEarly =
        isDegraded() && -surpriseSeconds > Math.max(getMinLateSeconds(), linkSeconds / 2);
    boolean isConfirmed =
        (isLate || isEarly)
            && unconfirmedAckSeconds > Double.NEGATIVE_INFINITY
            && isLate == wasLate;
    wasLate = isLate;
    hintCount += isConfirmed && isLate ? 1 : 0;
    if (isConfirmed && isEarly) {
      // If the link has recovered only partly, the next sentinels are late.
      logBandwidth.reset(nowSeconds, Math.log(peakBytesPerSecond), 1);
      changeCount++;
    }
    hintedBytesPerSecond =
        isConfirmed && isLate ? byteCount / (linkSeconds + surpriseSeconds) : Double.NaN;
    unconfirmedAckSeconds =
        (isLate || isEarly) && !isConfirmed ? nowSeconds : Double.NEGATIVE_INFINITY;
    smallMessageDelays.addSample(delaySeconds);
    recordLowerBound(nowSeconds, byteCount, Math.max(0, excessSeconds));
  }

  /**
   * Records the sender's state; to be called several times a second.
   *
   * @param stalledSeconds how long the unacknowledged bytes have seen no acknowledgement
   * @param senderBytesPerSecond the rate that TCP's window and pacing allow now
   */
  public void recordSenderState(
      double nowSeconds,
      double newUnackedByteCount,
      double stalledSeconds,
      double senderBytesPerSecond) {
    unackedByteCount = newUnackedByteCount;
    if (unackedByteCount == 0) {
      flushDeliveries(nowSeconds);
      initialBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, senderBytesPerSecond);
      return;
    }
    // A transfer that is still running is an observation too: it bounds the bandwidth from above.
    double excessSeconds =
        stalledSeconds
            - getLossRepairSeconds()
            - getState(nowSeconds).predictRampUpSeconds(unackedByteCount);
    if (excessSeconds > 2 * unackedByteCount / getBytesPerSecond()) {
      logBandwidth.reset(nowSeconds, Math.log(unackedByteCount / stalledSeconds), 0.25);
      changeCount++;
    }
  }

  /** Records a whole transfer whose acknowledgements are not visible, such as a server's result. */
  public void recordTransfer(double nowSeconds, double byteCount, double elapsedSeconds) {
    double excessSeconds = Math.max(0, elapsedSeconds - getRoundTripSeconds());
    // The sender's TCP state is unknown, so the initial rate is inferred: the lowest one, from that
    // of a cold connection on, whose ramp-up does not exceed the observed time.
    double rate = computeColdBytesPerSecond();
    double linkSeconds = byteCount / getBytesPerSecond();
    while (rate < getBytesPerSecond()
        && linkSeconds + predictRampUpSeconds(rate, byteCount)
            > excessSeconds + getRoundTripSeconds() / 2) {
      rate *= 2;
    }
    inferredInitialRates.addSample(rate);
    initialBytesPerSecond = inferredInitialRates.computeQuantile(0.5, rate);
    // In a short result, one retransmission or a large statement would look like a slow link.
    if (byteCount < MIN_TRANSFER_BYTE_COUNT) {
      return;
    }
    // A delay below one round trip may be the sender's pacing.
    if (excessSeconds - predictRampUpSeconds(rate, byteCount) < getRoundTripSeconds()) {
      recordLowerBound(nowSeconds, byteCount, excessSeconds);
      return;
    }
    pendingByteCount = byteCount;
    pendingSeconds = excessSeconds;
    pendingRampUpSeconds = predictRampUpSeconds(rate, byteCount);
    flushDeliveries(nowSeconds);
  }

  /**
   * Records that padding within TCP's initial window took {@code delaySeconds} at the bottleneck.
   * Such a probe cannot measure a fast link, so one that clearly beats the estimate restores the
   * link's normal rate.
   */
  public void recordPadding(double nowSeconds, double byteCount, double delaySeconds) {
    double expectedSeconds = byteCount / getBytesPerSecond();
    double bytesPerSecond = getBytesPerSecond();
    if (delaySeconds > 3 * getNoiseSeconds()) {
      bytesPerSecond =
          Math.abs(Math.log(delaySeconds / expectedSeconds)) > Math.log(2)
              ? byteCount / delaySeconds
              : byteCount / Math.sqrt(delaySeconds * expectedSeconds);
    } else if (delaySeconds < expectedSeconds / 2 && isSlowerThanAssumed()) {
      bytesPerSecond = Math.max(peakBytesPerSecond, LinkState.UNMEASURED.bytesPerSecond());
    }
    if (bytesPerSecond != getBytesPerSecond()) {
      changeCount += Math.abs(Math.log(bytesPerSecond / getBytesPerSecond())) > Math.log(2) ? 1 : 0;
      logBandwidth.reset(
          nowSeconds, Math.log(bytesPerSecond), MAX_LOG_DEVIATION * MAX_LOG_DEVIATION);
    }
  }

  /** Evaluates a probe at its acknowledgement, which is earlier than the next sender state. */
  void finishProbe(double nowSeconds, double byteCount) {
    if (unackedByteCount <= byteCount) {
      unackedByteCount = 0;
      flushDeliveries(nowSeconds);
    }
  }

  /** Records the segments sent and retransmitted since the last call. */
  public void recordSegments(double nowSeconds, double sentCount, double retransmittedCount) {
    double decay =
        Math.pow(0.5, Math.max(0, nowSeconds - lossUpdateSeconds) / LOSS_HALF_LIFE_SECONDS);
    segmentCount = segmentCount * decay + sentCount;
    lostSegmentCount = lostSegmentCount * decay + retransmittedCount;
    lossUpdateSeconds = nowSeconds;
  }

  public void setUp(boolean isNowUp) {
    changeCount += isUp == isNowUp ? 0 : 1;
    isUp = isNowUp;
  }

  public LinkState getState(double nowSeconds) {
    double bytesPerSecond = getBytesPerSecond();
    return new LinkState(
        isUp,
        getRoundTripSeconds(),
        bytesPerSecond,
        Math.min(
            bytesPerSecond,
            !isPaced && inferredInitialRates.getSampleCount() == 0
                ? computeColdBytesPerSecond()
                : initialBytesPerSecond),
        lostSegmentCount / (segmentCount + LOSS_PRIOR_SEGMENT_COUNT),
        Math.max(0, unackedByteCount - bytesPerSecond * getRoundTripSeconds()),
        Math.min(MAX_LOG_DEVIATION, Math.sqrt(logBandwidth.getVariance(nowSeconds))),
        isPaced);
  }

  public boolean hasRoundTrip() {
    return roundTrips.getSampleCount() > 0;
  }

  /** Returns whether there are enough round trips for one outlier not to matter. */
  public boolean hasSettledRoundTrip() {
    return roundTrips.getSampleCount() >= 3;
  }

  public double getAgeSeconds(double nowSeconds) {
    return nowSeconds - Math.max(roundTripSampleSeconds, lastAckSeconds);
  }

  public long getChangeCount() {
    return changeCount;
  }

  double getLastAckSeconds() {
    return Math.max(lastAckSeconds, lastSmallAckSeconds);
  }

  /** Returns when a transfer last measured the bandwidth or could have shown a drop. */
  double getLastTransferSeconds() {
    return lastAckSeconds;
  }

  /** Records that TCP starts its search again, at about three times its window's rate. */
  void recordRateSearchRestart() {
    initialBytesPerSecond *= STARTUP_PACING_GAIN;
  }

  /** Counts events that often accompany a change of bandwidth: delay shifts and late messages. */
  long getHintCount() {
    return hintCount;
  }

  /** Returns when the last small message was acknowledged, if it alone had an unusual delay. */
  double getUnconfirmedAckSeconds() {
    return unconfirmedAckSeconds;
  }

  boolean hasLateSentinels() {
    return !Double.isNaN(hintedBytesPerSecond);
  }

  double getDeliveredByteCount() {
    return deliveredByteCount;
  }

  /** Returns whether the link is well below the highest rate it has had. */
  boolean isDegraded() {
    return getBytesPerSecond() < DEGRADED_FRACTION * peakBytesPerSecond;
  }

  /** Returns whether the link is well below the rate that is assumed before any measurement. */
  boolean isSlowerThanAssumed() {
    return getBytesPerSecond() < DEGRADED_FRACTION * LinkState.UNMEASURED.bytesPerSecond();
  }

  /** Returns the uncertainty of one acknowledgement's time. */
  double getNoiseSeconds() {
    return Math.max(MIN_TIMING_NOISE_SECONDS, 1.5 * jitters.computeQuantile(0.5, 0));
  }

  /** Returns by how much a small message must differ from its usual delay to be a hint. */
  double getMinLateSeconds() {
    return Math.max(MIN_LATE_SECONDS, 3 * jitters.computeQuantile(0.5, 0));
  }

  /** Returns whether every acknowledgement has been evaluated and few bytes are outstanding. */
  boolean isIdle(double maxUnackedByteCount) {
    return unackedByteCount <= maxUnackedByteCount && pendingByteCount == 0;
  }

  boolean isStepSuspected() {
    return logBandwidth.isStepSuspected();
  }

  SampleKind getLastSampleKind() {
    return lastSampleKind;
  }

  /** Records an interval of a running transfer throughout which the sender waited for the link. */
  public void recordSaturatedTransfer(double nowSeconds, double byteCount, double seconds) {
    pendingByteCount = Math.max(1, byteCount);
    pendingSeconds = seconds;
    pendingRampUpSeconds = 0;
    flushDeliveries(nowSeconds);
  }

  private void flushDeliveries(double nowSeconds) {
    if (pendingByteCount == 0) {
      return;
    }
    double noiseSeconds = getNoiseSeconds();
    double linkSeconds = pendingSeconds - pendingRampUpSeconds;
    if (linkSeconds < 3 * noiseSeconds || linkSeconds < pendingRampUpSeconds) {
      lastSampleKind = SampleKind.LOWER_BOUND;
      recordLowerBound(nowSeconds, pendingByteCount, pendingSeconds);
      hintedBytesPerSecond = Double.NaN;
    } else {
      lastSampleKind = SampleKind.MEASURED;
      double deviation =
          SAMPLE_LOG_DEVIATION + (noiseSeconds + pendingRampUpSeconds / 2) / linkSeconds;
      double logRate = Math.log(pendingByteCount / linkSeconds);
      boolean isStep = Math.abs(logRate - Math.log(hintedBytesPerSecond)) < Math.log(2);
      hintedBytesPerSecond = Double.NaN;
      if (isStep) {
        logBandwidth.reset(nowSeconds, logRate, deviation * deviation);
      } else {
        isStep =
            logBandwidth.addSample(
                nowSeconds, logRate, deviation, linkSeconds > getLossRepairSeconds());
      }
      changeCount += isStep ? 1 : 0;
      peakBytesPerSecond = Math.max(peakBytesPerSecond, getBytesPerSecond());
    }
    pendingByteCount = 0;
    pendingSeconds = 0;
    pendingRampUpSeconds = 0;
  }

  private void recordLowerBound(double nowSeconds, double byteCount, double seconds) {
    double logLowerBound = Math.log(byteCount / (seconds + 2 * getNoiseSeconds()));
    logBandwidth.refuteDrop(logLowerBound);
    if (logLowerBound > logBandwidth.getMean()) {
      // A link that proves much faster than its congested rate is taken to be back at its peak.
      boolean isStep = logLowerBound > logBandwidth.getMean() + Math.log(1.5);
      changeCount += isStep ? 1 : 0;
      peakBytesPerSecond = Math.max(peakBytesPerSecond, Math.exp(logLowerBound));
      logBandwidth.reset(nowSeconds, isStep ? Math.log(peakBytesPerSecond) : logLowerBound, 1);
      lastSampleKind = SampleKind.LOWER_BOUND;
    }
  }

  private double predictRampUpSeconds(double startBytesPerSecond, double byteCount) {
    return new LinkState(
            true, getRoundTripSeconds(), getBytesPerSecond(), startBytesPerSecond, 0, 0, 0, isPaced)
        .predictRampUpSeconds(byteCount);
  }

  private double computeColdBytesPerSecond() {
    return 2 * LinkState.FIRST_FLIGHT_BYTE_COUNT / getRoundTripSeconds();
  }

  private double getLossRepairSeconds() {
    return 2 * getRoundTripSeconds() + RETRANSMISSION_TIMEOUT_SECONDS;
  }

  private double getRoundTripSeconds() {
    return roundTrips.computeQuantile(0.5, LinkState.UNMEASURED.roundTripSeconds());
  }

  private double getBytesPerSecond() {
    return Math.max(MIN_BYTES_PER_SECOND, Math.exp(logBandwidth.getMean()));
  }
}
