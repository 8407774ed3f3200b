package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;
import java.util.Optional;

/**
 * Decides when to send padding over a link that real transfers have not measured lately.
 *
 * <p>After connecting, probes double until one takes measurable time, which also takes TCP's own
 * rate estimate up to the link's rate before a query needs it. After that a link in use carries
 * only sentinels: the smallest messages whose delay shows a tenfold drop, or a recovery. A probe
 * that measures the rate follows a hint, such as a late sentinel. Each kind has its own budget, so
 * that false hints do not stop the sentinels. An unused link costs almost nothing.
 */
public final class BandwidthProber {
  private static final int MIN_PROBE_BYTE_COUNT = 14 << 10;
  private static final int MAX_PROBE_BYTE_COUNT = 28 << 10;
  private static final int MAX_SEARCH_BYTE_COUNT = 2 << 20;
  private static final int MAX_SEARCH_COUNT = 4;

  private static final int SLOW_LINK_PROBE_BYTE_COUNT = 4200;

  private static final double IDLE_BUDGET_BYTES_PER_SECOND = 200;
  private static final double DEGRADED_BUDGET_BYTES_PER_SECOND = 800;
  private static final double IN_USE_BUDGET_BYTES_PER_SECOND = 1600;
  private static final double PROBE_BUDGET_BYTES_PER_SECOND = 300;
  private static final double TRAFFIC_BUDGET_FRACTION = 0.15;
  private static final double MAX_LINK_FRACTION = 0.003;
  private static final double BUDGET_CAPACITY = 3 * MIN_PROBE_BYTE_COUNT;

  private static final double DEGRADED_INTERVAL_SECONDS = 15;
  private static final double MIN_INTERVAL_SECONDS = 1;
  private static final double SENTINEL_INTERVAL_SECONDS = 0.85;

  /** A link is in use for this long after it has carried a query's data. */
  private static final double IN_USE_SECONDS = 12;

  /** One packet. */
  private static final int MIN_SENTINEL_BYTE_COUNT = 1300;

  private static final int MAX_SENTINEL_BYTE_COUNT = 12 << 10;

  /**
   * A sentinel takes this many times the least visible delay on a degraded link, or on another
   * after a tenfold drop.
   */
  private static final double SENTINEL_DELAY_FACTOR = 2;

  private static final double PROBE_TIMEOUT_SECONDS = 10;

  /** The search ends with a probe that occupies the link for this long. */
  private static final double SEARCH_PROBE_SECONDS = 0.03;

  /**
   * {@code restartsRateSearch} asks that TCP first forget the rate at which it paces the link.
   * {@code byteCount} may then be 0.
   */
  public record Probe(int byteCount, boolean restartsRateSearch) {}

  private final LinkEstimator link;
  private final double repeatDelaySeconds;
  private final TokenBucket probeBudget = new TokenBucket(BUDGET_CAPACITY);
  private final TokenBucket sentinelBudget = new TokenBucket(MAX_SENTINEL_BYTE_COUNT);
  private double lastProbeSeconds = Double.NEGATIVE_INFINITY;

  private double lastSentinelSeconds = Double.NEGATIVE_INFINITY;
  private double lastUseSeconds = Double.NEGATIVE_INFINITY;
  private int unackedProbeByteCount;
  private double lastRestartSeconds = Double.NEGATIVE_INFINITY;
  private int searchByteCount = MIN_PROBE_BYTE_COUNT;
  private double repeatSeconds = Double.POSITIVE_INFINITY;
  private double creditedByteCount;
  private long handledHintCount;
  private int searchCount;
  private double searchedBytesPerSecond;

  /**
   * All nodes start together and then compete for links and cores, so the search is repeated {@code
   * repeatDelaySeconds} after it, and again while it finds a low rate that differs from the last.
   * The delay should differ between links.
   */
  public BandwidthProber(LinkEstimator link, double repeatDelaySeconds) {
    this.link = link;
    this.repeatDelaySeconds = repeatDelaySeconds;
  }

  /** Records that the link carries a query's data. */
  public void recordUse(double nowSeconds) {
    lastUseSeconds = nowSeconds;
  }

  /** Returns the probe to send now, if any. */
  public Optional<Probe> chooseProbe(double nowSeconds) {
    LinkState state = link.getState(nowSeconds);
    double balance = refillProbeBudget(nowSeconds, state);
    double sentinelBalance = refillSentinelBudget(nowSeconds, state);
    if (!state.isUp()) {
      searchByteCount = MIN_PROBE_BYTE_COUNT;
    }
    if (unackedProbeByteCount > 0 && link.getLastTransferSeconds() > lastProbeSeconds) {
      // The last sender state may still include the probe and the sentinel before it.
      link.finishProbe(nowSeconds, unackedProbeByteCount + 2 * MAX_SENTINEL_BYTE_COUNT);
      unackedProbeByteCount = 0;
    }
    boolean isAwaitingAck =
        link.getLastAckSeconds() < lastProbeSeconds
            && nowSeconds - lastProbeSeconds < PROBE_TIMEOUT_SECONDS;
    if (!state.isUp()
        || !link.hasSettledRoundTrip()
        || !link.isIdle(searchByteCount > 0 ? 0 : MAX_SENTINEL_BYTE_COUNT)
        || isAwaitingAck) {
      return Optional.empty();
    }
    if (nowSeconds > repeatSeconds) {
      repeatSeconds = Double.POSITIVE_INFINITY;
      searchByteCount =
          (int)
              Math.clamp(
                  1.5 * state.bytesPerSecond() * SEARCH_PROBE_SECONDS,
                  MIN_PROBE_BYTE_COUNT,
                  MAX_SEARCH_BYTE_COUNT);
    }
    int byteCount =
        searchByteCount > 0
            ? continueSearch(nowSeconds, state)
            : chooseByteCount(nowSeconds, state, balance);
    if (byteCount > 0) {
      lastProbeSeconds = nowSeconds;
      handledHintCount = link.getHintCount();
      unackedProbeByteCount = searchByteCount > 0 ? 0 : byteCount;
      creditedByteCount += byteCount;
    } else if (isRepeatDue()
        ? sentinelBalance > -MAX_SENTINEL_BYTE_COUNT
        : sentinelBalance > 0 && isSentinelDue(nowSeconds, state)) {
      byteCount = computeSentinelByteCount(state) * (isRepeatDue() ? 2 : 1);
      lastSentinelSeconds = nowSeconds;
      creditedByteCount += byteCount;
      sentinelBudget.spendTokens(byteCount);
    }
    // A restart costs no bytes, and lets the next real transfer discover a recovery too.
    boolean restartsRateSearch =
        searchByteCount == 0
            && (link.isDegraded()
                || (byteCount > 0 && state.initialBytesPerSecond() < 0.8 * state.bytesPerSecond()))
            && nowSeconds - lastRestartSeconds > MIN_INTERVAL_SECONDS;
    if (restartsRateSearch) {
      lastRestartSeconds = nowSeconds;
      link.recordRateSearchRestart();
    }
    return byteCount > 0 || restartsRateSearch
        ? Optional.of(new Probe(byteCount, restartsRateSearch))
        : Optional.empty();
  }

  /** Returns whether the first search for the link's rate has ended. */
  public boolean isCalibrated() {
    return searchCount > 0;
  }

  private double refillProbeBudget(double nowSeconds, LinkState state) {
    double trafficByteCount = Math.max(0, link.getDeliveredByteCount() - creditedByteCount);
    creditedByteCount += trafficByteCount;

    probeBudget.addTokens(TRAFFIC_BUDGET_FRACTION * trafficByteCount);
    sentinelBudget.addTokens(TRAFFIC_BUDGET_FRACTION * trafficByteCount);
    return probeBudget.refillTokens(
        nowSeconds,
        Math.min(MAX_LINK_FRACTION / 5 * state.bytesPerSecond(), PROBE_BUDGET_BYTES_PER_SECOND));
  }

  private double refillSentinelBudget(double nowSeconds, LinkState state) {
    double bytesPerSecond =
        link.isDegraded() ? DEGRADED_BUDGET_BYTES_PER_SECOND : IN_USE_BUDGET_BYTES_PER_SECOND;
    return sentinelBudget.refillTokens(
        nowSeconds,
        Math.min(
            MAX_LINK_FRACTION * state.bytesPerSecond(),
            isInUse(nowSeconds) ? bytesPerSecond : IDLE_BUDGET_BYTES_PER_SECOND));
  }

  private boolean isInUse(double nowSeconds) {
    return nowSeconds - lastUseSeconds < IN_USE_SECONDS;
  }

  /** A busy node also delays a message, so one unusual delay is checked with a second sentinel. */
  private boolean isRepeatDue() {
    return link.getUnconfirmedAckSeconds() > lastSentinelSeconds;
  }

  private boolean isSentinelDue(double nowSeconds, LinkState state) {
    // Plans avoid a degraded link, so its recovery must show without their traffic.
    if (!isInUse(nowSeconds) && !link.isDegraded()) {
      return false;
    }
    double lastSampleSeconds =
        Math.max(
            lastSentinelSeconds,
            Math.max(lastProbeSeconds, link.getLastAckSeconds() - state.roundTripSeconds()));
    double byteCount = computeSentinelByteCount(state);
    return nowSeconds - lastSampleSeconds
        >= Math.max(
            SENTINEL_INTERVAL_SECONDS * (link.isDegraded() ? 2 : 1),
            byteCount / (MAX_LINK_FRACTION * state.bytesPerSecond()));
  }

  private int computeSentinelByteCount(LinkState state) {
    // On a slow link a slightly larger sentinel measures the rate.
    double measurableByteCount = 3.5 * link.getNoiseSeconds() * state.bytesPerSecond();
    if (measurableByteCount < SLOW_LINK_PROBE_BYTE_COUNT) {
      return (int) Math.max(measurableByteCount, MIN_SENTINEL_BYTE_COUNT);
    }
    double byteCount =
        SENTINEL_DELAY_FACTOR
            * link.getMinLateSeconds()
            * state.bytesPerSecond()
            / (link.isDegraded() ? 1 : 10);
    // On a fast or noisy link no small message shows a tenfold drop, but any shows a collapse.
    return byteCount > MAX_SENTINEL_BYTE_COUNT
        ? MIN_SENTINEL_BYTE_COUNT
        : (int) Math.max(byteCount, MIN_SENTINEL_BYTE_COUNT);
  }

  /** The search is not charged to the budget: it grows only while the link proves to be faster. */
  private int continueSearch(double nowSeconds, LinkState state) {
    int byteCount = searchByteCount;
    boolean hasMeasuredRate =
        link.getLastSampleKind() == LinkEstimator.SampleKind.MEASURED
            && !link.isStepSuspected()
            && byteCount >= 2 * state.bytesPerSecond() * SEARCH_PROBE_SECONDS
            && state.initialBytesPerSecond() > state.bytesPerSecond() / 2;
    if (hasMeasuredRate || byteCount > MAX_SEARCH_BYTE_COUNT) {
      searchByteCount = 0;
      boolean isDoubtful =
          link.isSlowerThanAssumed()
              && Math.abs(Math.log(state.bytesPerSecond() / searchedBytesPerSecond))
                  > Math.log(1.2);
      if (++searchCount == 1 || (isDoubtful && searchCount < MAX_SEARCH_COUNT)) {
        repeatSeconds = nowSeconds + searchCount * repeatDelaySeconds;
      }
      searchedBytesPerSecond = state.bytesPerSecond();
      return 0;
    }
    searchByteCount *= 2;
    return byteCount;
  }

  private int chooseByteCount(double nowSeconds, LinkState state, double balance) {
    // The probe takes several times the timing noise: at the estimated rate to show a recovery, or
    // at a tenth of it to show a collapse.
    double measurableByteCount =
        link.getNoiseSeconds() * state.bytesPerSecond() * (link.isDegraded() ? 7 : 0.4);
    double byteCount =
        measurableByteCount < SLOW_LINK_PROBE_BYTE_COUNT && state.bytesPerSecond() < 1e6
            ? SLOW_LINK_PROBE_BYTE_COUNT
            : Math.clamp(measurableByteCount, MIN_PROBE_BYTE_COUNT, MAX_PROBE_BYTE_COUNT);
    double idleSeconds = nowSeconds - Math.max(lastProbeSeconds, link.getLastTransferSeconds());
    double maxBytesPerSecond = MAX_LINK_FRACTION * state.bytesPerSecond();
    boolean isHinted =
        link.getHintCount() > handledHintCount
            && nowSeconds - lastProbeSeconds > byteCount / maxBytesPerSecond;
    // A sentinel cannot show a recovery on a link with much jitter.
    boolean isDue =
        link.isDegraded()
            && balance > byteCount + MIN_PROBE_BYTE_COUNT
            && idleSeconds > Math.max(DEGRADED_INTERVAL_SECONDS, byteCount / maxBytesPerSecond);
    // Late sentinels are better evidence than a shift of the round trip, so they may overdraw.
    double minBalance =
        link.hasLateSentinels()
            ? -MIN_PROBE_BYTE_COUNT
            : link.isStepSuspected() ? 0 : MIN_PROBE_BYTE_COUNT;
    if ((isDue || isHinted || link.isStepSuspected()) && balance > minBalance) {
      probeBudget.spendTokens(byteCount);
      return (int) byteCount;
    }
    return 0;
  }
}
