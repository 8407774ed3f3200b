package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.estimation.LinkEstimator;
import io.crosswind.planner.estimation.PathProber;
import io.crosswind.server.source.SaturatedTransfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The paths from one region's servers to this gateway. Each has its own round trip, but they share
 * a bottleneck, so a measurement of bandwidth applies to all.
 */
final class RegionPath {
  /** Beside more statements, a result's time shows its share of the path and not the path. */
  private static final int MAX_MEASURABLE_STATEMENT_COUNT = 12;

  private static final double SAME_ROUTE_TOLERANCE = 0.03;

  private final Map<String, LinkEstimator> estimators = new HashMap<>();
  private final PathProber prober = new PathProber();
  private int serverCount = 1;
  private double contentionSeconds = Double.NEGATIVE_INFINITY;
  private boolean isGatewaySaturated;

  /**
   * Records the gateway's state; to be called several times a second.
   *
   * @param regionServerCount the region's servers at all gateways, which share the probe budget
   */
  synchronized void recordActivity(
      int regionServerCount, int statementCount, boolean isCpuSaturated) {
    serverCount = regionServerCount;
    isGatewaySaturated = isCpuSaturated;
    if (isCpuSaturated || statementCount > MAX_MEASURABLE_STATEMENT_COUNT) {
      contentionSeconds = MonotonicClock.readSeconds();
    }
  }

  /** Records a whole result. {@code partCount} connections carried it side by side. */
  synchronized void recordResult(double byteCount, int partCount, double networkSeconds) {
    double nowSeconds = MonotonicClock.readSeconds();
    prober.recordResult(nowSeconds, byteCount);
    // Smaller results arrive within TCP's first window and say nothing about the path.
    if (byteCount / partCount > 1.5 * LinkState.FIRST_FLIGHT_BYTE_COUNT
        && nowSeconds - networkSeconds > contentionSeconds) {
      estimators
          .values()
          .forEach(path -> path.recordTransfer(nowSeconds, byteCount / partCount, networkSeconds));
    }
  }

  synchronized void recordSaturatedTransfer(SaturatedTransfer transfer) {
    double nowSeconds = MonotonicClock.readSeconds();
    prober.recordResult(nowSeconds, (double) transfer.byteCount());
    if (!isGatewaySaturated) {
      estimators
          .values()
          .forEach(path ->
              path.recordSaturatedTransfer(
                  nowSeconds, (double) transfer.byteCount(), transfer.seconds()));
    }
  }

  /** Records a probe's time apart from the server's. Only one without padding is a round trip. */
  synchronized void recordProbe(String server, int paddingByteCount, double seconds) {
    double nowSeconds = MonotonicClock.readSeconds();
    if (paddingByteCount == 0) {
      listEstimatorsOfRoute(server)
          .forEach(path -> path.recordRoundTrip(nowSeconds, Math.max(1e-5, seconds)));
    } else if (nowSeconds - seconds > contentionSeconds) {
      prober
          .evaluateProbe(paddingByteCount, seconds, getState(server))
          .ifPresent(delaySeconds ->
              estimators
                  .values()
                  .forEach(path -> path.recordPadding(nowSeconds, paddingByteCount, delaySeconds)));
    }
  }

  /** Returns the padding that a probe of {@code server} should carry if one is sent now. */
  synchronized int choosePadding(String server) {
    double nowSeconds = MonotonicClock.readSeconds();
    return nowSeconds - contentionSeconds < 0.5
        ? 0
        : prober.choosePadding(nowSeconds, getEstimator(server));
  }

  synchronized double computeCensusIntervalSeconds(String server) {
    return prober.computeCensusIntervalSeconds(
        MonotonicClock.readSeconds(), getState(server), serverCount);
  }

  synchronized void setUp(String server, boolean isUp) {
    getEstimator(server).setUp(isUp);
  }

  synchronized LinkState getState(String server) {
    return getEstimator(server).getState(MonotonicClock.readSeconds());
  }

  synchronized boolean hasSettledRoundTrip(String server) {
    return getEstimator(server).hasSettledRoundTrip();
  }

  synchronized double getAgeSeconds(String server) {
    double nowSeconds = MonotonicClock.readSeconds();
    return Math.min(nowSeconds, getEstimator(server).getAgeSeconds(nowSeconds));
  }

  synchronized long getChangeCount(String server) {
    return getEstimator(server).getChangeCount();
  }

  /**
   * Distant servers with the same round trip share a route, so each census measures all of them.
   */
  private List<LinkEstimator> listEstimatorsOfRoute(String server) {
    LinkEstimator own = getEstimator(server);
    double nowSeconds = MonotonicClock.readSeconds();
    double seconds = own.getState(nowSeconds).roundTripSeconds();
    return !own.hasSettledRoundTrip() || seconds < PathProber.MIN_WAN_ROUND_TRIP_SECONDS
        ? List.of(own)
        : estimators.values().stream()
            .filter(path ->
                path.hasSettledRoundTrip()
                    && Math.abs(path.getState(nowSeconds).roundTripSeconds() - seconds)
                        < SAME_ROUTE_TOLERANCE * seconds)
            .toList();
  }

  private LinkEstimator getEstimator(String server) {
    return estimators.computeIfAbsent(server, _ -> LinkEstimator.createForServerPath());
  }
}
