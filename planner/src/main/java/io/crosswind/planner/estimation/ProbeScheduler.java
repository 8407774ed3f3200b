package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * Decides when to send padding over a path whose bandwidth real transfers have not shown lately.
 *
 * <p>A path in use gets the smallest probe that would show a drop. A degraded path gets the
 * smallest that would show a recovery, even if it is unused, because plans avoid it. A suspected
 * drop is checked at once with another size: a delay that is not the path's does not scale.
 */
public final class ProbeScheduler {
  static final double VISIBLE_DROP_RATIO = 3;

  /** A probe occupies the path for this many times the timing noise, at the rate it tests for. */
  private static final double NOISE_MULTIPLE = 4;

  private static final double BUDGET_FRACTION = 0.004;

  /** The budget pays for the largest probe in 5 s. */
  private static final double MAX_PROBE_SECONDS = 5 * BUDGET_FRACTION;

  /** A budget from a lower estimate would stop the probes that could correct that estimate. */
  private static final double MIN_BUDGETED_BYTES_PER_SECOND = 125_000;

  private static final double INTERVAL_SECONDS = 1.5;
  private static final double DELAY_CHANGE_FRACTION = 0.08;
  private static final double IN_USE_SECONDS = 12;
  private static final int MIN_BYTE_COUNT = 1_300;
  private static final int MAX_LINK_BYTE_COUNT = 64 << 10;

  /** A search ends with a probe that occupies the link this long, or has this size. */
  private static final double SEARCH_SECONDS = 0.06;

  private static final int MAX_SEARCH_BYTE_COUNT = 2 << 20;

  private final int maxByteCount;

  /** In seconds of the path, so that a drop does not turn earlier probes into a long debt. */
  private final TokenBucket budget = new TokenBucket(MAX_PROBE_SECONDS / 2);

  private double lastUseSeconds = Double.NEGATIVE_INFINITY;
  private double lastProbeSeconds = Double.NEGATIVE_INFINITY;
  private double lastRoundTripSeconds = Double.NaN;
  private int lastByteCount = MIN_BYTE_COUNT;
  private int searchByteCount;

  private ProbeScheduler(int maxByteCount, int searchByteCount) {
    this.maxByteCount = maxByteCount;
    this.searchByteCount = searchByteCount;
  }

  /**
   * Returns a scheduler for a link to another node. It starts with a search, in which probes double
   * outside the budget, so that TCP has reached the link's rate before a query needs it.
   */
  public static ProbeScheduler createForLink() {
    return new ProbeScheduler(MAX_LINK_BYTE_COUNT, DeliverySampler.MIN_BULK_BYTE_COUNT);
  }

  /** Returns a scheduler for the paths from one region's servers. */
  public static ProbeScheduler createForServerPath() {
    return new ProbeScheduler(ResultSampler.MAX_PADDING_BYTE_COUNT, 0);
  }

  /** Records that the path carries a query's data. */
  public void recordUse(double nowSeconds) {
    lastUseSeconds = nowSeconds;
  }

  public boolean isInUse(double nowSeconds) {
    return nowSeconds - lastUseSeconds < IN_USE_SECONDS;
  }

  public boolean isSearching() {
    return searchByteCount > 0;
  }

  /** Returns the bandwidth of which budgets are fractions. */
  public static double getBudgetedRate(LinkState state) {
    return Math.max(MIN_BUDGETED_BYTES_PER_SECOND, state.bytesPerSecond());
  }

  /** Returns the size of the probe to send now, or 0. */
  public int chooseProbe(double nowSeconds, LinkEstimator link) {
    BandwidthFilter bandwidth = link.getBandwidth();
    LinkState state = link.getState(nowSeconds);
    double balance = budget.refillTokens(nowSeconds, BUDGET_FRACTION);
    double idleSeconds = nowSeconds - lastProbeSeconds;
    if (!state.isUp()
        || !link.hasSettledRoundTrip()
        || link.getUnackedByteCount() > 0
        || idleSeconds < state.roundTripSeconds()) {
      return 0;
    }
    int byteCount;
    if (isSearching()) {
      byteCount = continueSearch(bandwidth);
    } else {
      boolean isWatched = bandwidth.isDegraded() || isInUse(nowSeconds);
      // Congestion usually begins and ends with a change of delay.
      boolean hasDelayChanged =
          Math.abs(state.roundTripSeconds() - lastRoundTripSeconds)
              > DELAY_CHANGE_FRACTION * lastRoundTripSeconds
                  + link.getRoundTrip().getNoiseSeconds();
      boolean isUrgent = bandwidth.isDropSuspected() || (isWatched && hasDelayChanged);
      boolean isDue =
          isUrgent
              ? balance > -MAX_PROBE_SECONDS
              : balance > 0
                  && isWatched
                  && Math.min(idleSeconds, link.getBandwidthAgeSeconds(nowSeconds))
                      > INTERVAL_SECONDS;
      if (!isDue || (link.isCpuSaturated() && !bandwidth.isDegraded())) {
        return 0;
      }
      byteCount = chooseByteCount(link, MAX_PROBE_SECONDS * getBudgetedRate(state));
      budget.spendTokens(byteCount / getBudgetedRate(state));
    }
    lastProbeSeconds = nowSeconds;
    lastByteCount = byteCount;
    lastRoundTripSeconds = state.roundTripSeconds();
    return byteCount;
  }

  private int continueSearch(BandwidthFilter bandwidth) {
    int byteCount = searchByteCount;
    boolean isLast =
        byteCount
            >= Math.min(MAX_SEARCH_BYTE_COUNT / 2.0, SEARCH_SECONDS * bandwidth.getMeasuredRate());
    searchByteCount = isLast ? 0 : 2 * byteCount;
    return byteCount;
  }

  private int chooseByteCount(LinkEstimator link, double affordableByteCount) {
    BandwidthFilter bandwidth = link.getBandwidth();
    double rate = bandwidth.getMeasuredRate();
    int minByteCount =
        rate < DeliverySampler.MAX_SMALL_MESSAGE_BYTES_PER_SECOND
            ? MIN_BYTE_COUNT
            : Math.min(maxByteCount, DeliverySampler.MIN_BULK_BYTE_COUNT);
    double byteCount;
    if (bandwidth.isDropSuspected()) {
      byteCount = 2 * lastByteCount <= maxByteCount ? 2.0 * lastByteCount : lastByteCount / 2.0;
    } else {
      double testedRate = bandwidth.isDegraded() ? rate : rate / VISIBLE_DROP_RATIO / 2;
      byteCount = NOISE_MULTIPLE * link.getRoundTrip().getNoiseSeconds() * testedRate;
    }
    return (int) Math.clamp(Math.min(byteCount, affordableByteCount), minByteCount, maxByteCount);
  }
}
