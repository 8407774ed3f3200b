package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * Decides when to send padding over a path whose bandwidth real transfers have not shown lately.
 *
 * <p>A probe is due when the estimate is likely enough to be wrong: after some seconds without a
 * sample, after a shift of the round trip, or after a sample that contradicts it. The probe is the
 * smallest that would show the error.
 */
public final class ProbeScheduler {
  /** The error of the estimate that probes look for. */
  private static final double ERROR_RATIO = 2;

  /** The probability of that error at which a probe is due, and at which it may overdraw. */
  private static final double DUE_PROBABILITY = 0.04;

  private static final double URGENT_PROBABILITY = 0.2;

  /** A probe occupies the path for this many times the timing noise, at the rate it tests for. */
  private static final double NOISE_MULTIPLE = 3;

  private static final double BUDGET_FRACTION = 0.005;

  /** The budget pays for the largest probe in 5 s. */
  private static final double MAX_PROBE_SECONDS = 5 * BUDGET_FRACTION;

  /** A budget from a lower estimate would stop the probes that could correct that estimate. */
  private static final double MIN_BUDGETED_BYTES_PER_SECOND = 125_000;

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
  private double lastBudgetedRate;
  private int searchByteCount;
  private int pathCount = 1;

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

  /** Divides the budget among the {@code count} pairs of nodes that share one WAN link. */
  public void setPathCount(int count) {
    pathCount = count;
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

  /** Returns whether a probe should follow without delay, if the budget allows. */
  public boolean isUrgent(double nowSeconds, LinkEstimator link) {
    return isSearching() || computeErrorProbability(nowSeconds, link) > URGENT_PROBABILITY;
  }

  /** Returns the size of the probe to send now, or 0. */
  public int chooseProbe(double nowSeconds, LinkEstimator link) {
    LinkState state = link.getState(nowSeconds);
    double balance = refillBudget(nowSeconds, getBudgetedRate(state));
    if (!state.isUp()
        || !link.hasSettledRoundTrip()
        || link.getUnackedByteCount() > 0
        || nowSeconds - lastProbeSeconds < state.roundTripSeconds()) {
      return 0;
    }
    int byteCount;
    if (isSearching()) {
      byteCount = continueSearch(link.getRate(nowSeconds));
    } else {
      // Plans avoid a degraded path, so nothing else would show its recovery.
      boolean isWatched =
          link.isDegraded(nowSeconds) || (isInUse(nowSeconds) && !link.isCpuSaturated());
      double probability = isWatched ? computeErrorProbability(nowSeconds, link) : 0;
      if (probability < DUE_PROBABILITY
          || balance < (probability > URGENT_PROBABILITY ? -MAX_PROBE_SECONDS : 0)) {
        return 0;
      }
      byteCount = chooseByteCount(nowSeconds, link, MAX_PROBE_SECONDS * getBudgetedRate(state));
      budget.spendTokens(byteCount / getBudgetedRate(state));
    }
    lastProbeSeconds = nowSeconds;
    return byteCount;
  }

  /** A debt shrinks when the estimate rises, because its probes took less time than was charged. */
  private double refillBudget(double nowSeconds, double budgetedRate) {
    double balance = budget.refillTokens(nowSeconds, BUDGET_FRACTION / pathCount);
    double refund = Math.max(0, -balance) * Math.max(0, 1 - lastBudgetedRate / budgetedRate);
    budget.spendTokens(-refund);
    lastBudgetedRate = budgetedRate;
    return balance + refund;
  }

  private static double computeErrorProbability(double nowSeconds, LinkEstimator link) {
    return link.getSecondsPerByte().computeErrorProbability(nowSeconds, ERROR_RATIO);
  }

  private int continueSearch(double bytesPerSecond) {
    int byteCount = searchByteCount;
    boolean isLast =
        byteCount >= Math.min(MAX_SEARCH_BYTE_COUNT / 2.0, SEARCH_SECONDS * bytesPerSecond);
    searchByteCount = isLast ? 0 : 2 * byteCount;
    return byteCount;
  }

  private int chooseByteCount(double nowSeconds, LinkEstimator link, double affordableByteCount) {
    double rate = link.getRate(nowSeconds);
    int minByteCount =
        rate < DeliverySampler.MAX_SMALL_MESSAGE_BYTES_PER_SECOND
            ? MIN_BYTE_COUNT
            : Math.min(maxByteCount, DeliverySampler.MIN_BULK_BYTE_COUNT);
    StateFilter filter = link.getSecondsPerByte();
    boolean isDropLikelier =
        filter.computeProbabilityAbove(nowSeconds, ERROR_RATIO)
            > filter.computeProbabilityBelow(nowSeconds, 1 / ERROR_RATIO);
    double testedRate = isDropLikelier ? rate / ERROR_RATIO / ERROR_RATIO : rate;
    double byteCount = NOISE_MULTIPLE * link.getRoundTrip().getNoiseSeconds() * testedRate;
    return (int) Math.clamp(Math.min(byteCount, affordableByteCount), minByteCount, maxByteCount);
  }
}
