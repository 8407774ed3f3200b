package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * The state of one direction of a path. {@link DeliverySampler} and {@link ResultSampler} turn
 * transfers into its bandwidth samples.
 */
public final class LinkEstimator {
  private static final double LOSS_HALF_LIFE_SECONDS = 4;
  private static final double LOSS_PRIOR_SEGMENT_COUNT = 100;

  private static final double SEGMENT_BYTE_COUNT = 1400;

  /** A loss is counted only after the transfer that it has delayed. */
  private static final double MIN_LOSS_RATE = 0.005;

  /** With two round trips, bounds how long TCP needs to repair one loss. */
  private static final double RETRANSMISSION_TIMEOUT_SECONDS = 0.25;

  private static final double MIN_BYTES_PER_SECOND = 2_000;
  private static final double MAX_BYTES_PER_SECOND = 5e9;
  private static final double MEAN_EPISODE_SECONDS = 15;
  private static final double MAX_LOG_DEVIATION = 0.4;

  /** The probability that the bandwidth has changed when the round trip or its noise has. */
  private static final double DELAY_HINT_PROBABILITY = 0.7;

  /** The same when a transfer has stalled, which a pause of the receiver also causes. */
  private static final double STALL_HINT_PROBABILITY = 0.3;

  /** The error of a transfer's time, relative to that time, apart from the timing noise. */
  private static final double RELATIVE_DEVIATION = 0.12;

  /** A retransmission or a busy CPU lengthens a transfer, and hardly anything shortens one. */
  private static final double SLOW_OUTLIER_LIKELIHOOD = 0.01;

  private static final double FAST_OUTLIER_LIKELIHOOD = 1e-4;

  /** Samples of a server that paces its packets may never refute an outdated saturated rate. */
  private static final double SATURATED_RATE_TTL_SECONDS = 600;

  /** Half of the episodes last this long. */
  private static final double MIN_RETENTION_SECONDS = MEAN_EPISODE_SECONDS * Math.log(2);

  private final RoundTripFilter roundTrip = new RoundTripFilter();
  private final StateFilter secondsPerByte =
      new StateFilter(
          1 / MAX_BYTES_PER_SECOND,
          1 / LinkState.UNMEASURED.bytesPerSecond(),
          1 / MIN_BYTES_PER_SECOND,
          MEAN_EPISODE_SECONDS);
  private final boolean isPaced;
  private double initialBytesPerSecond = Double.NaN;
  private double stalledBytesPerSecond = Double.POSITIVE_INFINITY;
  private double saturatedBytesPerSecond;
  private double saturationSeconds = Double.NEGATIVE_INFINITY;

  /** Since when every saturated transfer has had about that rate, and no sample a higher one. */
  private double firstSaturationSeconds;

  private double unackedByteCount;
  private boolean isUp = true;
  private boolean isCpuSaturated;
  private double segmentCount;
  private double lostSegmentCount;
  private double lossUpdateSeconds;
  private double sampleSeconds = Double.NEGATIVE_INFINITY;

  /** The time of the last sample whose delay the sender cannot have caused. */
  private double upperBoundSeconds = Double.NEGATIVE_INFINITY;

  private long changeCount;

  /** {@code isPaced} is that of {@link LinkState}. An unpaced sender starts in slow start. */
  LinkEstimator(boolean isPaced) {
    this.isPaced = isPaced;
    // The probes of an unpaced path cannot refute a low rate, so it must return to the guess.
    if (isPaced) {
      secondsPerByte.markBaselineGuessed();
    }
  }

  public void recordRoundTrip(double nowSeconds, double seconds) {
    sampleSeconds = nowSeconds;
    if (roundTrip.addSample(seconds) && !isCpuSaturated) {
      secondsPerByte.addStepHint(nowSeconds, DELAY_HINT_PROBABILITY);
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

  /** While this node's threads wait for a core, no sample lowers the bandwidth. */
  public void setCpuSaturated(boolean value) {
    isCpuSaturated = value;
  }

  public LinkState getState(double nowSeconds) {
    double bytesPerSecond = Math.min(getRetainedRate(nowSeconds), stalledBytesPerSecond);
    double defaultInitialRate = isPaced ? bytesPerSecond : computeColdBytesPerSecond();
    return new LinkState(
        isUp,
        roundTrip.getSeconds(),
        bytesPerSecond,
        Math.min(
            bytesPerSecond,
            Double.isNaN(initialBytesPerSecond) ? defaultInitialRate : initialBytesPerSecond),
        getLossRate(),
        Math.max(0, unackedByteCount - bytesPerSecond * roundTrip.getSeconds()),
        Math.min(MAX_LOG_DEVIATION, secondsPerByte.getLogDeviation(nowSeconds)),
        isPaced,
        hasSaturatedRate(nowSeconds) ? saturatedBytesPerSecond : 0);
  }

  public boolean hasRoundTrip() {
    return roundTrip.hasSample();
  }

  public boolean hasSettledRoundTrip() {
    return roundTrip.isSettled();
  }

  /** Returns the time since any sample. */
  public double getAgeSeconds(double nowSeconds) {
    return nowSeconds - sampleSeconds;
  }

  /**
   * Returns the time since samples showed the bandwidth of {@link #getState}, or infinity if that
   * is a default which differs from the last measurement.
   */
  public double getBandwidthAgeSeconds(double nowSeconds) {
    double rate = getRetainedRate(nowSeconds);
    if (stalledBytesPerSecond < rate) {
      return 0;
    }
    if (rate == saturatedBytesPerSecond) {
      return nowSeconds - saturationSeconds;
    }
    double logError = Math.abs(Math.log(rate * secondsPerByte.getMeasuredValue()));
    return logError < Math.log(StateFilter.STEP_RATIO)
        ? secondsPerByte.getMeasurementAgeSeconds(nowSeconds)
        : Double.POSITIVE_INFINITY;
  }

  public long getChangeCount() {
    return changeCount + roundTrip.getChangeCount() + secondsPerByte.getChangeCount();
  }

  /**
   * Records that {@code byteCount} bytes spent from {@code minSeconds} to {@code maxSeconds} at the
   * bottleneck, apart from the timing noise. {@code minSeconds} is not positive if the sender could
   * have caused the whole time.
   */
  void addSample(double nowSeconds, double byteCount, double minSeconds, double maxSeconds) {
    double noiseSeconds = roundTrip.getNoiseSeconds();
    double boundedMinSeconds = Math.min(minSeconds, byteCount / MIN_BYTES_PER_SECOND);
    // The repair of a lost segment takes a round trip or more.
    double repairSeconds = roundTrip.getSeconds() - 2 * noiseSeconds;
    double lossProbability =
        -Math.expm1(-Math.max(MIN_LOSS_RATE, getLossRate()) * byteCount / SEGMENT_BYTE_COUNT);
    boolean isLowerBound = isCpuSaturated || minSeconds <= 0;
    secondsPerByte.addEvidence(
        nowSeconds,
        value -> {
          double seconds = value * byteCount;
          double deviationSeconds = Math.hypot(noiseSeconds, RELATIVE_DEVIATION * seconds);
          // Without an upper bound, any tolerance below the noise would favor ever higher rates.
          double excessSeconds = seconds - maxSeconds - (isLowerBound ? noiseSeconds : 0);
          if (excessSeconds > 0) {
            return StateFilter.computeLikelihood(
                excessSeconds / deviationSeconds, FAST_OUTLIER_LIKELIHOOD);
          }
          double delaySeconds = Math.max(0, boundedMinSeconds - seconds);
          boolean fitsLoss = delaySeconds > repairSeconds && delaySeconds < getLossRepairSeconds();
          return isLowerBound
              ? 1
              : StateFilter.computeLikelihood(
                  delaySeconds / deviationSeconds,
                  SLOW_OUTLIER_LIKELIHOOD + (fitsLoss ? lossProbability / 2 : 0));
        });
    sampleSeconds = nowSeconds;
    if (minSeconds > 0) {
      upperBoundSeconds = nowSeconds;
    }
    // A maxSeconds of 0 results from a round trip estimate that is too high, and bounds nothing.
    double minBytesPerSecond = maxSeconds > 0 ? byteCount / (maxSeconds + noiseSeconds) : 0;
    if (minBytesPerSecond > StateFilter.STEP_RATIO * saturatedBytesPerSecond) {
      saturatedBytesPerSecond = 0;
    }
  }

  /** Records that the bottleneck was busy for {@code seconds}, and delivered {@code byteCount}. */
  void addSaturatedSample(double nowSeconds, double byteCount, double seconds) {
    addSample(nowSeconds, byteCount, seconds, seconds);
    double bytesPerSecond = getRate(nowSeconds);
    boolean isOutlier =
        Math.abs(Math.log(bytesPerSecond * seconds / byteCount)) > Math.log(StateFilter.STEP_RATIO);
    if (!isOutlier && !isCpuSaturated) {
      if (!hasSaturatedRate(nowSeconds)
          || Math.abs(Math.log(bytesPerSecond / saturatedBytesPerSecond)) > Math.log(2)) {
        firstSaturationSeconds = nowSeconds;
      }
      saturatedBytesPerSecond = bytesPerSecond;
      saturationSeconds = nowSeconds;
    }
  }

  /** Bounds the bandwidth while a transfer is overdue. Infinity removes the bound. */
  void setStalledRate(double nowSeconds, double bytesPerSecond) {
    double bound = isCpuSaturated ? Double.POSITIVE_INFINITY : bytesPerSecond;
    if (Double.isFinite(bound) && Double.isInfinite(stalledBytesPerSecond)) {
      secondsPerByte.addStepHint(nowSeconds, STALL_HINT_PROBABILITY);
    }
    changeCount += Double.isInfinite(bound) == Double.isInfinite(stalledBytesPerSecond) ? 0 : 1;
    stalledBytesPerSecond = bound;
  }

  void setInitialRate(double bytesPerSecond) {
    initialBytesPerSecond = bytesPerSecond;
  }

  void setUnackedByteCount(double value) {
    unackedByteCount = value;
  }

  double getUnackedByteCount() {
    return unackedByteCount;
  }

  boolean isCpuSaturated() {
    return isCpuSaturated;
  }

  /** Returns the bandwidth without the bound of a stalled transfer. */
  double getRate(double nowSeconds) {
    return 1 / secondsPerByte.getValue(nowSeconds);
  }

  /** Returns whether the bandwidth is well below that of the undisturbed path. */
  boolean isDegraded(double nowSeconds) {
    return getRetainedRate(nowSeconds) < computeDegradedRate();
  }

  /**
   * Without informative samples the filter returns to its baseline, which makes probes due. Plans
   * still see a degraded link's measured rate, until a sample refutes it.
   */
  private double getRetainedRate(double nowSeconds) {
    double measuredRate =
        isPaced ? 1 / secondsPerByte.getMeasuredValue() : getLastingRate(nowSeconds);
    if (!isPaced && Double.isInfinite(measuredRate) && isRetestDue(nowSeconds)) {
      return 1 / secondsPerByte.getBaseline();
    }
    return measuredRate < computeDegradedRate()
        ? Math.min(measuredRate, getRate(nowSeconds))
        : getRate(nowSeconds);
  }

  /**
   * A server's probes may be unable to refute a low rate, and plans avoid its path. So the rate is
   * expected to last as long again as it has lasted, and is infinite after that.
   */
  private double getLastingRate(double nowSeconds) {
    return hasSaturatedRate(nowSeconds)
            && nowSeconds - saturationSeconds
                < MIN_RETENTION_SECONDS + saturationSeconds - firstSaturationSeconds
        ? saturatedBytesPerSecond
        : Double.POSITIVE_INFINITY;
  }

  /**
   * Returns whether a low saturated rate has had no confirmation for {@code MIN_RETENTION_SECONDS}.
   * Only a plan can then test it, and the filter's median would need another 20 s to return.
   */
  private boolean isRetestDue(double nowSeconds) {
    return hasSaturatedRate(nowSeconds)
        && nowSeconds - upperBoundSeconds > MIN_RETENTION_SECONDS
        && getRate(nowSeconds) < computeDegradedRate();
  }

  private boolean hasSaturatedRate(double nowSeconds) {
    return saturatedBytesPerSecond > 0
        && nowSeconds - saturationSeconds < SATURATED_RATE_TTL_SECONDS;
  }

  private double computeDegradedRate() {
    return 1 / (2 * secondsPerByte.getBaseline());
  }

  StateFilter getSecondsPerByte() {
    return secondsPerByte;
  }

  RoundTripFilter getRoundTrip() {
    return roundTrip;
  }

  /** Returns the time that a sender loses if it starts at {@code startBytesPerSecond}. */
  double predictRampUpSeconds(double nowSeconds, double startBytesPerSecond, double byteCount) {
    return new LinkState(
            true,
            roundTrip.getSeconds(),
            getRate(nowSeconds),
            startBytesPerSecond,
            0,
            0,
            0,
            isPaced)
        .predictRampUpSeconds(byteCount);
  }

  double getLossRepairSeconds() {
    return 2 * roundTrip.getSeconds() + RETRANSMISSION_TIMEOUT_SECONDS;
  }

  private double getLossRate() {
    return lostSegmentCount / (segmentCount + LOSS_PRIOR_SEGMENT_COUNT);
  }

  double computeColdBytesPerSecond() {
    return 2 * LinkState.FIRST_FLIGHT_BYTE_COUNT / roundTrip.getSeconds();
  }
}
