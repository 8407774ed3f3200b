package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;
import java.util.OptionalDouble;

/**
 * Plans the probes on the WAN path from one region's servers to a gateway elsewhere. Only a server
 * can send on that path, so a bandwidth probe is a census with a padded answer.
 */
public final class PathProber {
  /** Fits TCP's initial window, so the padding needs no further round trip. */
  private static final int PADDING_BYTE_COUNT = 11_000;

  /** Enough on a slow link, and fits a window that losses have reduced. */
  private static final int SMALL_PADDING_BYTE_COUNT = 3_500;

  private static final double MAX_SLOW_BYTES_PER_SECOND = 400_000;
  private static final double PADDING_INTERVAL_SECONDS = 0.9;

  /** With only small results, the path is measured just for the budget of its censuses. */
  private static final double LIGHT_PADDING_INTERVAL_SECONDS = 8;

  private static final double PADDING_LINK_FRACTION = 0.001;

  /** The bytes of one census in one direction, with TCP headers and acknowledgements. */
  private static final double CENSUS_BYTE_COUNT = 300;

  private static final double CENSUS_LINK_FRACTION = 0.003;

  /** Nothing measures an unused path, so its probes must fit a congested link. */
  private static final double UNUSED_BYTES_PER_SECOND = 80_000;

  /**
   * The least capacity that budgets assume. A result over a lossy path shows the rate of one TCP
   * connection, and a budget of that rate would stop the probes that find the recovery.
   */
  private static final double MIN_CAPACITY_BYTES_PER_SECOND = 250_000;

  /** The part of the budget that only a shift of the round trip or a confirmation may spend. */
  private static final double HINT_RESERVE_BYTE_COUNT = 2 * PADDING_BYTE_COUNT;

  private static final double UNUSED_SECONDS = 30;

  /** A path with a shorter round trip is local, and has no probe budget. */
  public static final double MIN_WAN_ROUND_TRIP_SECONDS = 0.01;

  /** A delay near a round trip is more likely a retransmission or a small window than the link. */
  private static final double MAX_DELAY_FRACTION = 0.8;

  /**
   * BBR paces a quiet connection at about three initial windows in a round trip, whatever the link
   * could carry. That delays the padding by this fraction of a round trip, at least and at most.
   */
  private static final double MIN_PACING_FRACTION = 0.1;

  private static final double MAX_PACING_FRACTION = 0.45;
  private static final int MAX_UNPACED_SCORE = 30;
  private static final double MEASURABLE_RESULT_BYTE_COUNT = 200_000;

  private static final double MIN_LATE_SECONDS = 0.004;

  private final TokenBucket budget = new TokenBucket(5 * PADDING_BYTE_COUNT);
  private final RecentTraffic traffic = new RecentTraffic();
  private double lastPaddingSeconds = Double.NEGATIVE_INFINITY;
  private double lastResultSeconds = Double.NEGATIVE_INFINITY;
  private double unconfirmedSecondsPerByte = Double.NaN;
  private double paddingRoundTripSeconds = Double.NaN;
  private boolean isConfirmationDue;
  private boolean isWindowSmall;

  /** Rises with each answer that is too fast for pacing, and falls with each other one. */
  private int unpacedScore;

  /**
   * A lower bound of the capacity, which budgets use until a large result has measured the path.
   */
  private double pacedBytesPerSecond = Double.POSITIVE_INFINITY;

  private boolean hasMeasurableResult;

  public void recordResult(double nowSeconds, double byteCount) {
    traffic.addBytes(nowSeconds, byteCount);
    lastResultSeconds = nowSeconds;
    hasMeasurableResult |= byteCount > MEASURABLE_RESULT_BYTE_COUNT;
  }

  /** Returns the least interval between the censuses of each of the region's servers. */
  public double computeCensusIntervalSeconds(double nowSeconds, LinkState path, int serverCount) {
    // On a local path a low estimate means a busy gateway, which must not stop the probes.
    if (path.roundTripSeconds() < MIN_WAN_ROUND_TRIP_SECONDS) {
      return 0;
    }
    double bytesPerSecond =
        nowSeconds - lastResultSeconds < UNUSED_SECONDS
            ? estimateCapacity(path)
            : UNUSED_BYTES_PER_SECOND;
    return serverCount * CENSUS_BYTE_COUNT / (CENSUS_LINK_FRACTION * bytesPerSecond);
  }

  /** Returns the padding of a census that is sent now, or 0 if none is due. */
  public int choosePadding(double nowSeconds, LinkEstimator estimator) {
    LinkState path = estimator.getState(nowSeconds);
    double balance =
        budget.refillTokens(nowSeconds, PADDING_LINK_FRACTION * estimateCapacity(path));
    double intervalSeconds =
        nowSeconds - lastResultSeconds < UNUSED_SECONDS
            ? LIGHT_PADDING_INTERVAL_SECONDS
            : Double.POSITIVE_INFINITY;
    if (traffic.isLinkInUse(nowSeconds) || estimator.isSlowerThanAssumed()) {
      intervalSeconds = PADDING_INTERVAL_SECONDS;
    }
    // Congestion usually begins and ends with a change of delay.
    boolean isHinted =
        Math.abs(path.roundTripSeconds() - paddingRoundTripSeconds)
            > MIN_LATE_SECONDS + 0.08 * path.roundTripSeconds();
    double idleSeconds = nowSeconds - lastPaddingSeconds;
    boolean isDue =
        isConfirmationDue
            || (isHinted && idleSeconds > PADDING_INTERVAL_SECONDS && balance > 0)
            || (idleSeconds > intervalSeconds && balance > HINT_RESERVE_BYTE_COUNT);
    if (!isDue
        || !estimator.hasSettledRoundTrip()
        || path.roundTripSeconds() < MIN_WAN_ROUND_TRIP_SECONDS) {
      return 0;
    }
    int byteCount =
        isWindowSmall || path.bytesPerSecond() < MAX_SLOW_BYTES_PER_SECOND
            ? SMALL_PADDING_BYTE_COUNT
            : PADDING_BYTE_COUNT;
    isConfirmationDue = false;
    lastPaddingSeconds = nowSeconds;
    paddingRoundTripSeconds = path.roundTripSeconds();
    budget.spendTokens(byteCount);
    return byteCount;
  }

  /**
   * Returns the time that the padding took at the bottleneck, if this probe shows it. A busy server
   * or gateway also delays an answer, so an unexpected delay counts only once the next probe has it
   * too.
   */
  public OptionalDouble evaluateProbe(int byteCount, double elapsedSeconds, LinkState path) {
    double delaySeconds = Math.max(0, elapsedSeconds - path.roundTripSeconds());
    boolean wasWindowSmall = isWindowSmall;
    isWindowSmall = delaySeconds > MAX_DELAY_FRACTION * path.roundTripSeconds();
    if (isWindowSmall) {
      isConfirmationDue = !wasWindowSmall;
      return OptionalDouble.empty();
    }
    double pacingSeconds = path.roundTripSeconds() * byteCount / PADDING_BYTE_COUNT;
    boolean isUnpaced = delaySeconds < MIN_PACING_FRACTION * pacingSeconds;
    unpacedScore = Math.clamp(unpacedScore + (isUnpaced ? 1 : -1), 0, MAX_UNPACED_SCORE);
    pacedBytesPerSecond = Double.POSITIVE_INFINITY;
    if (unpacedScore == 0 && delaySeconds < MAX_PACING_FRACTION * pacingSeconds) {
      pacedBytesPerSecond = byteCount / delaySeconds;
      unconfirmedSecondsPerByte = Double.NaN;
      return pacedBytesPerSecond > 2 * path.bytesPerSecond()
          ? OptionalDouble.of(0)
          : OptionalDouble.empty();
    }
    double previousSeconds = unconfirmedSecondsPerByte * byteCount;
    unconfirmedSecondsPerByte = Double.NaN;
    if (!Double.isNaN(previousSeconds)) {
      return OptionalDouble.of(Math.min(delaySeconds, previousSeconds));
    }
    if (delaySeconds > MIN_LATE_SECONDS + 1.5 * byteCount / path.bytesPerSecond()) {
      unconfirmedSecondsPerByte = delaySeconds / byteCount;
      isConfirmationDue = true;
      return OptionalDouble.empty();
    }
    return OptionalDouble.of(delaySeconds);
  }

  private double estimateCapacity(LinkState path) {
    return Math.max(
        MIN_CAPACITY_BYTES_PER_SECOND,
        hasMeasurableResult
            ? path.bytesPerSecond()
            : Math.min(path.bytesPerSecond(), pacedBytesPerSecond));
  }
}
