package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.estimation.DeliverySampler;
import io.crosswind.planner.estimation.FirstLinkState;
import io.crosswind.planner.estimation.LinkEstimator;
import io.crosswind.planner.estimation.ProbeScheduler;
import io.crosswind.planner.estimation.Report;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.LinkCounters;
import io.crosswind.server.exchange.LinkObserver;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the direct link to each other node, passively where real transfers allow it. */
final class LinkMonitor implements LinkObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkMonitor.class);
  private static final double MAX_SILENT_SECONDS = 1.2;

  /** Padding that only its acknowledgement makes useful. */
  @SuppressWarnings("ArrayRecordComponent")
  record BandwidthProbe(byte[] padding) {}

  private static final class Peer {
    final DeliverySampler sampler = new DeliverySampler();
    final LinkEstimator estimator = sampler.getLink();
    final ProbeScheduler prober = ProbeScheduler.createForLink();
    @Nullable LinkCounters counters;
    final FirstLinkState firstState = new FirstLinkState();
  }

  private record Probe(int byteCount, boolean restartsPacing) {}

  private final Exchange exchange;
  private final Runnable onActivity;
  private final Map<String, Peer> peers = new HashMap<>();

  /** {@code onActivity} asks for an early {@link #pollLinks}, and must not block. */
  LinkMonitor(Exchange exchange, Runnable onActivity) {
    this.onActivity = onActivity;
    this.exchange = exchange;
    exchange.registerHandler(BandwidthProbe.class, (_, _) -> {});
    exchange.setLinkObserver(this);
  }

  @Override
  public synchronized void recordRoundTrip(String node, long rttNanos) {
    getPeer(node)
        .sampler
        .recordRoundTrip(MonotonicClock.readSeconds(), MonotonicClock.toSeconds(rttNanos));
  }

  @Override
  public synchronized void recordDataSend(String node) {
    double nowSeconds = MonotonicClock.readSeconds();
    // A plan may use any link of a node that has query data, at least through a relay.
    peers.values().forEach(peer -> peer.prober.recordUse(nowSeconds));
  }

  @Override
  public synchronized void recordDelivery(
      String node, long wireByteCount, long unackedByteCount, long elapsedNanos) {
    double nowSeconds = MonotonicClock.readSeconds();
    Peer peer = getPeer(node);
    LinkEstimator estimator = peer.estimator;
    long changeCount = estimator.getChangeCount();
    peer.sampler.recordDelivery(
        nowSeconds,
        (double) wireByteCount,
        MonotonicClock.toSeconds(elapsedNanos),
        (double) unackedByteCount);
    if (peer.prober.isUrgent(nowSeconds, estimator) || estimator.getChangeCount() != changeCount) {
      onActivity.run();
    }
    if (LOGGER.isTraceEnabled()) {
      LOGGER.trace(
          "{} acknowledged {} bytes after {} ms; {}",
          node,
          wireByteCount,
          elapsedNanos / 1e6,
          estimator.getState(nowSeconds));
    }
  }

  /**
   * Reads the connections' counters and sends the probes that are due.
   *
   * @param pathCounts for each other node, the pairs of nodes that share its link's budget
   */
  void pollLinks(Map<String, Integer> pathCounts, boolean isCpuSaturated) {
    pathCounts.forEach((node, pathCount) ->
        pollLink(node, exchange.getLinkCounters(node), pathCount, isCpuSaturated)
            .ifPresent(probe -> sendProbe(node, probe)));
  }

  /** If {@code isLive} is false, a link keeps the state that was first measured. */
  synchronized List<Report> listReports(boolean isLive) {
    double nowSeconds = MonotonicClock.readSeconds();
    List<Report> reports = new ArrayList<>();
    peers.forEach((node, peer) -> {
      LinkState state = peer.estimator.getState(nowSeconds);
      LinkState firstState = peer.prober.isSearching() ? state : peer.firstState.updateState(state);
      if (peer.estimator.hasRoundTrip()) {
        reports.add(
            new Report.LinkReport(
                node,
                isLive ? state : firstState,
                (float) peer.estimator.getAgeSeconds(nowSeconds),
                (float) peer.estimator.getBandwidthAgeSeconds(nowSeconds)));
      }
    });
    return reports;
  }

  synchronized long getChangeCount() {
    return peers.values().stream().mapToLong(peer -> peer.estimator.getChangeCount()).sum();
  }

  private void sendProbe(String node, Probe probe) {
    if (probe.restartsPacing()) {
      exchange.restartRateSearch(node);
    }
    byte[] padding = new byte[probe.byteCount()];
    ThreadLocalRandom.current().nextBytes(padding);
    Metrics.counter("crosswind.link.probe.bytes", "peer", node).increment(padding.length);
    exchange.sendDirect(node, new BandwidthProbe(padding), Exchange.Priority.PROBE);
  }

  private synchronized Optional<Probe> pollLink(
      String node, LinkCounters counters, int pathCount, boolean isCpuSaturated) {
    double nowSeconds = MonotonicClock.readSeconds();
    Peer peer = getPeer(node);
    peer.prober.setPathCount(pathCount);
    peer.estimator.setCpuSaturated(isCpuSaturated);
    LinkCounters previous = peer.counters;
    if (!counters.equals(previous)) {
      peer.counters = counters;
      countSentBytes(node, "control", previous, counters, LinkCounters::controlByteCount);
      countSentBytes(node, "bulk", previous, counters, LinkCounters::bulkByteCount);
      recordCounters(nowSeconds, peer.sampler, previous == null ? counters : previous, counters);
    }

    boolean isSearching = peer.prober.isSearching();
    int byteCount = peer.prober.chooseProbe(nowSeconds, peer.estimator);
    return byteCount == 0
        ? Optional.empty()
        : Optional.of(
            new Probe(byteCount, peer.sampler.recordProbe(nowSeconds, byteCount, !isSearching)));
  }

  private static void countSentBytes(
      String node,
      String kind,
      @Nullable LinkCounters previous,
      LinkCounters counters,
      ToLongFunction<LinkCounters> total) {
    if (previous != null && previous.isConnected() && counters.isConnected()) {
      Metrics.counter("crosswind.link.sent.bytes", "peer", node, "kind", kind)
          .increment(
              (double) Math.max(0, total.applyAsLong(counters) - total.applyAsLong(previous)));
    }
  }

  private static void recordCounters(
      double nowSeconds, DeliverySampler sampler, LinkCounters previous, LinkCounters counters) {
    LinkEstimator estimator = sampler.getLink();
    estimator.setUp(
        counters.isConnected()
            && MonotonicClock.toSeconds(counters.silentNanos()) < MAX_SILENT_SECONDS);
    if (!counters.isConnected()) {
      return;
    }
    if (previous.isConnected()) {
      estimator.recordSegments(
          nowSeconds,
          (double) (counters.segmentCount() - previous.segmentCount()),
          (double) (counters.retransmittedSegmentCount() - previous.retransmittedSegmentCount()));
    }
    double windowBytesPerSecond =
        (double) counters.congestionWindowByteCount()
            / estimator.getState(nowSeconds).roundTripSeconds();
    sampler.recordSenderState(
        nowSeconds,
        (double) counters.unackedByteCount(),
        (double) counters.oldestUnackedByteCount(),
        MonotonicClock.toSeconds(counters.stalledNanos()),
        Math.min(windowBytesPerSecond, (double) counters.pacingBytesPerSecond()));
  }

  private Peer getPeer(String node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
