package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.estimation.LinkEstimator;
import io.crosswind.planner.estimation.ProbeScheduler;
import io.crosswind.planner.estimation.ResultSampler;
import io.crosswind.server.source.SaturatedTransfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The paths from one region's servers to this gateway. Each has its own round trip, but they share
 * a bottleneck, so a measurement of bandwidth applies to all.
 */
final class RegionPath {
  /** Beside more statements, a result's time shows its share of the path and not the path. */
  private static final int MAX_MEASURABLE_STATEMENT_COUNT = 12;

  private static final double SAME_ROUTE_TOLERANCE = 0.03;

  /** A path with a shorter round trip is local, and has no budget for activity samples. */
  private static final double MIN_WAN_ROUND_TRIP_SECONDS = 0.01;

  /** The bytes of one activity sample in one direction, with TCP headers and acknowledgements. */
  private static final double ACTIVITY_SAMPLE_BYTE_COUNT = 300;

  private static final double ACTIVITY_SAMPLE_LINK_FRACTION = 0.003;

  /** Nothing measures an unused path, so its probes must fit a congested link. */
  private static final double UNUSED_BYTES_PER_SECOND = 80_000;

  private final Map<String, ResultSampler> samplers = new HashMap<>();
  private final ProbeScheduler prober = ProbeScheduler.createForServerPath();
  private int serverCount = 1;
  private double contentionSeconds = Double.NEGATIVE_INFINITY;

  /**
   * Records the gateway's state; to be called several times a second.
   *
   * @param regionServerCount the region's addresses at all gateways, which share the probe budget
   */
  synchronized void recordActivity(
      int regionServerCount, int statementCount, boolean isCpuSaturated) {
    serverCount = regionServerCount;
    samplers.values().forEach(sampler -> sampler.getLink().setCpuSaturated(isCpuSaturated));
    if (isCpuSaturated || statementCount > MAX_MEASURABLE_STATEMENT_COUNT) {
      contentionSeconds = MonotonicClock.readSeconds();
    }
  }

  /** Records a result that one connection has carried. */
  synchronized void recordResult(double byteCount, double networkSeconds) {
    double nowSeconds = MonotonicClock.readSeconds();
    prober.recordUse(nowSeconds);
    for (ResultSampler sampler : samplers.values()) {
      if (nowSeconds - networkSeconds > contentionSeconds) {
        sampler.recordResult(nowSeconds, byteCount, networkSeconds);
      } else {
        sampler.recordWindow(nowSeconds, byteCount, networkSeconds);
      }
    }
  }

  synchronized void recordSaturatedTransfer(SaturatedTransfer transfer) {
    double nowSeconds = MonotonicClock.readSeconds();
    prober.recordUse(nowSeconds);
    for (ResultSampler sampler : samplers.values()) {
      sampler.recordSaturatedTransfer(
          nowSeconds, (double) transfer.byteCount(), transfer.seconds());
    }
  }

  /** Records a round trip to the address that {@code servers} share. */
  synchronized void recordRoundTrip(List<String> servers, double seconds) {
    double nowSeconds = MonotonicClock.readSeconds();
    Set<LinkEstimator> paths = new HashSet<>(listEstimatorsOfRoute(servers.getFirst()));
    servers.forEach(server -> paths.add(getEstimator(server)));
    paths.forEach(path -> path.recordRoundTrip(nowSeconds, Math.max(1e-5, seconds)));
  }

  /** Records the time of a probe with padding, apart from the server's. */
  synchronized void recordPadding(String server, int paddingByteCount, double seconds) {
    double nowSeconds = MonotonicClock.readSeconds();
    if (nowSeconds - seconds > contentionSeconds) {
      // Another server's round trip may differ, so each gets the same delay on top of its own.
      double delaySeconds = seconds - getState(server).roundTripSeconds();
      samplers.forEach((name, sampler) ->
          sampler.recordPadding(
              nowSeconds, paddingByteCount, getState(name).roundTripSeconds() + delaySeconds));
    }
  }

  /** Returns the padding that a probe of {@code server} should carry if one is sent now. */
  synchronized int choosePadding(String server) {
    double nowSeconds = MonotonicClock.readSeconds();
    return nowSeconds - contentionSeconds < 0.5 || isLocal(server)
        ? 0
        : prober.chooseProbe(nowSeconds, getEstimator(server));
  }

  /** Returns the least interval between the activity samples of each of the region's servers. */
  synchronized double computeActivitySampleIntervalSeconds(String server) {
    if (isLocal(server)) {
      return 0;
    }
    double bytesPerSecond =
        prober.isInUse(MonotonicClock.readSeconds())
            ? ProbeScheduler.getBudgetedRate(getState(server))
            : UNUSED_BYTES_PER_SECOND;
    return serverCount
        * ACTIVITY_SAMPLE_BYTE_COUNT
        / (ACTIVITY_SAMPLE_LINK_FRACTION * bytesPerSecond);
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

  synchronized double getBandwidthAgeSeconds(String server) {
    return getEstimator(server).getBandwidthAgeSeconds(MonotonicClock.readSeconds());
  }

  synchronized long getChangeCount(String server) {
    return getEstimator(server).getChangeCount();
  }

  /** Distant servers with the same round trip share a route, so each probe measures all of them. */
  private List<LinkEstimator> listEstimatorsOfRoute(String server) {
    LinkEstimator own = getEstimator(server);
    double nowSeconds = MonotonicClock.readSeconds();
    double seconds = own.getState(nowSeconds).roundTripSeconds();
    return !own.hasSettledRoundTrip() || isLocal(server)
        ? List.of(own)
        : samplers.values().stream()
            .map(ResultSampler::getLink)
            .filter(path ->
                path.hasSettledRoundTrip()
                    && Math.abs(path.getState(nowSeconds).roundTripSeconds() - seconds)
                        < SAME_ROUTE_TOLERANCE * seconds)
            .toList();
  }

  private LinkEstimator getEstimator(String server) {
    return samplers.computeIfAbsent(server, _ -> new ResultSampler()).getLink();
  }

  private boolean isLocal(String server) {
    return getState(server).roundTripSeconds() < MIN_WAN_ROUND_TRIP_SECONDS;
  }
}
