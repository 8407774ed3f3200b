package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * Decides when to send padding over a link that real transfers have not measured lately.
 *
 * <p>A small periodic probe shows a collapse. After connecting, and whenever a probe suggests that
 * a collapsed link has recovered, probes double in size until they take measurable time. That also
 * takes TCP's own rate estimate up to the link's rate before a query needs it.
 */
public final class BandwidthProber {
  /** The smallest message that travels on the connections of large transfers. */
  public static final int MIN_PROBE_BYTE_COUNT = 14 << 10;

  private static final int MAX_PROBE_BYTE_COUNT = 2 << 20;
  private static final double BUDGET_FRACTION = 0.003;
  private static final double MIN_INTERVAL_SECONDS = 1.5;
  private static final double PROBE_TIMEOUT_SECONDS = 10;

  /** The search for a higher rate ends with a probe that occupies the link for this long. */
  private static final double SEARCH_PROBE_SECONDS = 0.04;

  private final LinkEstimator link;
  private final TokenBucket budget = new TokenBucket(3 * MIN_PROBE_BYTE_COUNT);
  private double lastProbeSeconds = Double.NEGATIVE_INFINITY;
  private int searchByteCount = MIN_PROBE_BYTE_COUNT;
  private boolean isCalibrated;

  public BandwidthProber(LinkEstimator link) {
    this.link = link;
  }

  /** Returns the size of the probe to send now, or 0. */
  public int chooseProbeByteCount(double nowSeconds) {
    LinkState state = link.getState(nowSeconds);
    double balance = budget.refillTokens(nowSeconds, BUDGET_FRACTION * state.bytesPerSecond());
    boolean isAwaitingAck =
        link.getLastAckSeconds() < lastProbeSeconds
            && nowSeconds - lastProbeSeconds < PROBE_TIMEOUT_SECONDS;
    if (!state.isUp()) {
      searchByteCount = MIN_PROBE_BYTE_COUNT;
    }
    if (!state.isUp() || !link.hasRoundTrip() || !link.isIdle() || isAwaitingAck) {
      return 0;
    }
    boolean isFasterThanEstimate =
        link.getLastSampleKind() == LinkEstimator.SampleKind.LOWER_BOUND
            && state.bytesPerSecond() * 0.006 < MIN_PROBE_BYTE_COUNT;
    if (searchByteCount == 0 && isFasterThanEstimate && balance > 0) {
      searchByteCount = 2 * MIN_PROBE_BYTE_COUNT;
    }
    int byteCount = 0;
    if (searchByteCount > 0) {
      byteCount = searchByteCount;
      boolean isLast =
          byteCount >= MAX_PROBE_BYTE_COUNT / 2
              || (byteCount >= state.bytesPerSecond() * SEARCH_PROBE_SECONDS
                  && link.getLastSampleKind() == LinkEstimator.SampleKind.MEASURED);
      searchByteCount = isLast ? 0 : 2 * byteCount;
    } else {
      isCalibrated = true;
      boolean isDue =
          link.isStepSuspected()
              || (nowSeconds - link.getLastAckSeconds() > MIN_INTERVAL_SECONDS
                  && balance >= 2 * MIN_PROBE_BYTE_COUNT);
      byteCount = isDue && balance > 0 ? MIN_PROBE_BYTE_COUNT : 0;
    }
    if (byteCount > 0) {
      lastProbeSeconds = nowSeconds;
      budget.spendTokens(isCalibrated ? byteCount : 0);
    }
    return byteCount;
  }

  /** Returns whether the first search for the link's rate has ended. */
  public boolean isCalibrated() {
    return isCalibrated;
  }
}
