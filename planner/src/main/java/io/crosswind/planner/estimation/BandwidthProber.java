package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;
import java.util.Optional;

/**
 * Decides when to send padding over a link that real transfers have not measured lately.
 *
 * <p>After connecting, probes double until one takes measurable time, which also takes TCP's own
 * rate estimate up to the link's rate before a query needs it. After that a link in use carries
 * only sentinels: the smallest messages whose delay shows a tenfold drop, or a recovery. A probe
 * that measures the rate follows a hint, such as a late sentinel. The budget follows the link's
 * real traffic, so an unused link costs almost nothing, and part of it is saved for hints.
 */
public final class BandwidthProber {
  private static final int MIN_PROBE_BYTE_COUNT = 14 << 10;
  private static final int MAX_PROBE_BYTE_COUNT = 28 << 10;
  private static final int MAX_SEARCH_BYTE_COUNT = 2 << 20;

  private static final int SLOW_LINK_PROBE_BYTE_COUNT = 4200;

  private static final double IDLE_BUDGET_BYTES_PER_SECOND = 200;
  private static final double DEGRADED_BUDGET_BYTES_PER_SECOND = 800;
  private static final double IN_USE_BUDGET_BYTES_PER_SECOND = 1800;
  private static final double TRAFFIC_BUDGET_FRACTION = 0.2;
  private static final double MAX_LINK_FRACTION = 0.003;
  private static final double BUDGET_CAPACITY = 3 * MIN_PROBE_BYTE_COUNT;
  private static final double HINT_RESERVE_BYTE_COUNT = 1.2 * MIN_PROBE_BYTE_COUNT;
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
  private final TokenBucket budget = new TokenBucket(BUDGET_CAPACITY);
  private double lastProbeSeconds = Double.NEGATIVE_INFINITY;

  private double lastSentinelSeconds = Double.NEGATIVE_INFINITY;
  private double lastUseSeconds = Double.NEGATIVE_INFINITY;
  private int unackedProbeByteCount;
  private double lastRestartSeconds = Double.NEGATIVE_INFINITY;
  private int searchByteCount = MIN_PROBE_BYTE_COUNT;
  private double repeatSeconds = Double.POSITIVE_INFINITY;
  private double creditedByteCount;
  private long handledHintCount;
  private boolean isCalibrated;

  /**
   * All nodes start together and then compete for links and cores, so the search is repeated once,
   * {@code repeatDelaySeconds} after it. The delay should differ between links.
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
    double balance = refillBudget(nowSeconds, state);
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
    } else if (balance > (isRepeatDue() ? 0 : HINT_RESERVE_BYTE_COUNT)
        && isSentinelDue(nowSeconds, state)) {
      byteCount = computeSentinelByteCount(state) * (isRepeatDue() ? 2 : 1);
      lastSentinelSeconds = nowSeconds;
      creditedByteCount += byteCount;
      budget.spendTokens(byteCount);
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
    return isCalibrated;
  }

  private double refillBudget(double nowSeconds, LinkState state) {
    double trafficByteCount = Math.max(0, link.getDeliveredByteCount() - creditedByteCount);
    creditedByteCount += trafficByteCount;

    budget.addTokens(TRAFFIC_BUDGET_FRACTION * trafficByteCount);
    double bytesPerSecond =
        link.isDegraded() ? DEGRADED_BUDGET_BYTES_PER_SECOND : IN_USE_BUDGET_BYTES_PER_SECOND;
    return budget.refillTokens(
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
    if (!isInUse(nowSeconds)) {
      return false;
    }
    if (isRepeatDue()) {
      return true;
    }
    double lastSampleSeconds =
        Math.max(
            lastSentinelSeconds,
            Math.max(lastProbeSeconds, link.getLastAckSeconds() - state.roundTripSeconds()));
    double byteCount = computeSentinelByteCount(state);
    return nowSeconds - lastSampleSeconds
        >= Math.max(
            SENTINEL_INTERVAL_SECONDS, byteCount / (MAX_LINK_FRACTION * state.bytesPerSecond()));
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
      repeatSeconds = isCalibrated ? repeatSeconds : nowSeconds + repeatDelaySeconds;
      isCalibrated = true;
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
    // A sentinel cannot show the recovery from a moderate drop.
    boolean isDue =
        link.isDegraded()
            && idleSeconds > Math.max(DEGRADED_INTERVAL_SECONDS, byteCount / maxBytesPerSecond);
    if ((isDue || isHinted || link.isStepSuspected()) && balance > 0) {
      budget.spendTokens(byteCount);
      return (int) byteCount;
    }
    return 0;
  }
}
