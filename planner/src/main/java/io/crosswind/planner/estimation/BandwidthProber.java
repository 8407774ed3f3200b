package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;
import java.util.Optional;

/**
 * Decides when to send padding over a link that real transfers have not measured lately.
 *
 * <p>A small periodic probe shows a collapse or a recovery. After connecting and after a recovery,
 * probes grow until one takes measurable time. That search also takes TCP's own rate estimate up to
 * the link's rate before a query needs it.
 */
public final class BandwidthProber {
  private static final int MIN_PROBE_BYTE_COUNT = 14 << 10;
  private static final int MAX_PROBE_BYTE_COUNT = 2 << 20;

  /** The smallest message that is acknowledged, for links that can afford no more. */
  private static final int RECOVERY_PROBE_BYTE_COUNT = 4200;

  private static final double BUDGET_FRACTION = 0.003;
  private static final double MIN_INTERVAL_SECONDS = 1.2;
  private static final double MAX_INTERVAL_SECONDS = 5;
  private static final double PROBE_TIMEOUT_SECONDS = 10;

  /** The search ends with a probe that occupies the link for this long. */
  private static final double SEARCH_PROBE_SECONDS = 0.015;

  /** A rate below this fraction of the highest one seen may be the remains of past congestion. */
  private static final double DEGRADED_FRACTION = 0.6;

  private static final double RECOVERY_FACTOR = 1.6;

  /** {@code restartsRateSearch} asks that TCP first forget the rate at which it paces the link. */
  public record Probe(int byteCount, boolean restartsRateSearch) {}

  private final LinkEstimator link;
  private final TokenBucket budget = new TokenBucket(10 * MIN_PROBE_BYTE_COUNT);
  private double lastProbeSeconds = Double.NEGATIVE_INFINITY;
  private double lastRestartSeconds = Double.NEGATIVE_INFINITY;
  private int searchByteCount = MIN_PROBE_BYTE_COUNT;
  private double peakBytesPerSecond = LinkState.UNMEASURED.bytesPerSecond();
  private double minBytesPerSecondSinceSearch = Double.POSITIVE_INFINITY;
  private boolean isCalibrated;

  public BandwidthProber(LinkEstimator link) {
    this.link = link;
  }

  /** Returns the probe to send now, if any. */
  public Optional<Probe> chooseProbe(double nowSeconds) {
    LinkState state = link.getState(nowSeconds);
    double balance = budget.refillTokens(nowSeconds, BUDGET_FRACTION * state.bytesPerSecond());
    boolean isAwaitingAck =
        link.getLastAckSeconds() < lastProbeSeconds
            && nowSeconds - lastProbeSeconds < PROBE_TIMEOUT_SECONDS;
    if (!state.isUp()) {
      searchByteCount = MIN_PROBE_BYTE_COUNT;
    }
    minBytesPerSecondSinceSearch = Math.min(minBytesPerSecondSinceSearch, state.bytesPerSecond());
    if (!state.isUp() || !link.hasSettledRoundTrip() || !link.isIdle() || isAwaitingAck) {
      return Optional.empty();
    }
    boolean isDegraded = state.initialBytesPerSecond() < DEGRADED_FRACTION * peakBytesPerSecond;
    if (searchByteCount == 0
        && isDegraded
        && state.bytesPerSecond() > RECOVERY_FACTOR * minBytesPerSecondSinceSearch) {
      searchByteCount =
          (int) Math.max(MIN_PROBE_BYTE_COUNT, 2 * state.bytesPerSecond() * SEARCH_PROBE_SECONDS);
    }
    int byteCount =
        searchByteCount > 0
            ? continueSearch(state)
            : choosePeriodicByteCount(nowSeconds, state, balance);
    if (byteCount == 0) {
      return Optional.empty();
    }
    lastProbeSeconds = nowSeconds;
    boolean restartsRateSearch =
        isDegraded && nowSeconds - lastRestartSeconds > MIN_INTERVAL_SECONDS;
    if (restartsRateSearch) {
      lastRestartSeconds = nowSeconds;
      link.recordRateSearchRestart();
    }
    return Optional.of(new Probe(byteCount, restartsRateSearch));
  }

  /** Returns whether the first search for the link's rate has ended. */
  public boolean isCalibrated() {
    return isCalibrated;
  }

  /** The search is not charged to the budget: it grows only while the link proves to be faster. */
  private int continueSearch(LinkState state) {
    int byteCount = searchByteCount;
    boolean hasMeasuredRate =
        link.getLastSampleKind() == LinkEstimator.SampleKind.MEASURED
            && !link.isStepSuspected()
            && byteCount >= 2 * state.bytesPerSecond() * SEARCH_PROBE_SECONDS
            && state.initialBytesPerSecond() > DEGRADED_FRACTION * state.bytesPerSecond();
    if (hasMeasuredRate || byteCount > MAX_PROBE_BYTE_COUNT) {
      searchByteCount = 0;
      isCalibrated = true;
      minBytesPerSecondSinceSearch = state.bytesPerSecond();
      return 0;
    }
    searchByteCount *= 2;
    return byteCount;
  }

  private int choosePeriodicByteCount(double nowSeconds, LinkState state, double balance) {
    peakBytesPerSecond = Math.max(peakBytesPerSecond, state.bytesPerSecond());
    double budgetBytesPerSecond = BUDGET_FRACTION * state.bytesPerSecond();
    boolean isDegraded = state.bytesPerSecond() < DEGRADED_FRACTION * peakBytesPerSecond;
    // The probe takes four times the timing noise: at the estimated rate to show a recovery, or at
    // a
    // tenth of it to show a collapse.
    double measurableByteCount =
        4 * link.getNoiseSeconds() * state.bytesPerSecond() * (isDegraded ? 1 : 0.1);
    double byteCount =
        Math.clamp(measurableByteCount, MIN_PROBE_BYTE_COUNT, 8 * MIN_PROBE_BYTE_COUNT);
    if (!link.isStepSuspected()) {
      if (byteCount > budgetBytesPerSecond * MAX_INTERVAL_SECONDS
          && measurableByteCount < RECOVERY_PROBE_BYTE_COUNT) {
        byteCount = RECOVERY_PROBE_BYTE_COUNT;
      }
      double idleSeconds = nowSeconds - Math.max(lastProbeSeconds, link.getLastTransferSeconds());
      if (idleSeconds < Math.max(MIN_INTERVAL_SECONDS, byteCount / budgetBytesPerSecond)) {
        return 0;
      }
    }
    if (balance <= 0) {
      return 0;
    }
    budget.spendTokens(byteCount);
    return (int) byteCount;
  }
}
