package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * The state of one direction of a path. {@link DeliverySampler} and {@link ResultSampler} turn
 * transfers into its bandwidth samples.
 */
public final class LinkEstimator {
  private static final double LOSS_HALF_LIFE_SECONDS = 4;
  private static final double LOSS_PRIOR_SEGMENT_COUNT = 100;

  private final RoundTripFilter roundTrip = new RoundTripFilter();
  private final BandwidthFilter bandwidth = new BandwidthFilter();
  private final boolean isPaced;
  private double initialBytesPerSecond = Double.NaN;
  private double stalledBytesPerSecond = Double.POSITIVE_INFINITY;
  private double unackedByteCount;
  private boolean isUp = true;
  private boolean isCpuSaturated;
  private double segmentCount;
  private double lostSegmentCount;
  private double lossUpdateSeconds;
  private double sampleSeconds = Double.NEGATIVE_INFINITY;
  private double checkSeconds = Double.NEGATIVE_INFINITY;
  private long changeCount;

  /** {@code isPaced} is that of {@link LinkState}. An unpaced sender starts in slow start. */
  LinkEstimator(boolean isPaced) {
    this.isPaced = isPaced;
  }

  public void recordRoundTrip(double nowSeconds, double seconds) {
    sampleSeconds = nowSeconds;
    roundTrip.addSample(seconds);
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
    double bytesPerSecond = Math.min(bandwidth.getRate(nowSeconds), stalledBytesPerSecond);
    double defaultInitialRate = isPaced ? bytesPerSecond : computeColdBytesPerSecond();
    return new LinkState(
        isUp,
        roundTrip.getSeconds(),
        bytesPerSecond,
        Math.min(
            bytesPerSecond,
            Double.isNaN(initialBytesPerSecond) ? defaultInitialRate : initialBytesPerSecond),
        lostSegmentCount / (segmentCount + LOSS_PRIOR_SEGMENT_COUNT),
        Math.max(0, unackedByteCount - bytesPerSecond * roundTrip.getSeconds()),
        bandwidth.getLogDeviation(nowSeconds),
        isPaced);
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

  /** Returns the time since a sample that would have shown a change of the bandwidth. */
  public double getBandwidthAgeSeconds(double nowSeconds) {
    return Math.min(nowSeconds - checkSeconds, bandwidth.getAgeSeconds(nowSeconds));
  }

  /** Returns whether the last sample was slow, so that one more could confirm a drop. */
  public boolean isDropSuspected() {
    return bandwidth.isDropSuspected();
  }

  public long getChangeCount() {
    return changeCount + roundTrip.getChangeCount() + bandwidth.getChangeCount();
  }

  /**
   * Records that {@code byteCount} bytes spent from {@code minSeconds} to {@code maxSeconds} at the
   * bottleneck, apart from the timing noise. {@code minSeconds} is not positive if the sender could
   * have caused the whole time.
   */
  void addSample(double nowSeconds, double byteCount, double minSeconds, double maxSeconds) {
    double noiseSeconds = roundTrip.getNoiseSeconds();
    var sample =
        new BandwidthFilter.Sample(
            byteCount / (Math.max(0, maxSeconds) + noiseSeconds),
            isCpuSaturated || minSeconds <= noiseSeconds
                ? Double.POSITIVE_INFINITY
                : byteCount / (minSeconds - noiseSeconds));
    bandwidth.addSample(nowSeconds, sample);
    sampleSeconds = nowSeconds;
    if (!bandwidth.isDegraded()
        && ProbeScheduler.VISIBLE_DROP_RATIO * sample.lowerBound() > bandwidth.getMeasuredRate()) {
      checkSeconds = nowSeconds;
    }
  }

  /** Bounds the bandwidth while a transfer is overdue. Infinity removes the bound. */
  void setStalledRate(double bytesPerSecond) {
    double bound = isCpuSaturated ? Double.POSITIVE_INFINITY : bytesPerSecond;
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

  BandwidthFilter getBandwidth() {
    return bandwidth;
  }

  RoundTripFilter getRoundTrip() {
    return roundTrip;
  }

  /** Returns the time that a sender loses if it starts at {@code startBytesPerSecond}. */
  double predictRampUpSeconds(double startBytesPerSecond, double byteCount) {
    return new LinkState(
            true,
            roundTrip.getSeconds(),
            bandwidth.getMeasuredRate(),
            startBytesPerSecond,
            0,
            0,
            0,
            isPaced)
        .predictRampUpSeconds(byteCount);
  }

  double computeColdBytesPerSecond() {
    return 2 * LinkState.FIRST_FLIGHT_BYTE_COUNT / roundTrip.getSeconds();
  }
}
