package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.StatementParts;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.estimation.LinkEstimator;
import io.crosswind.planner.estimation.LoadProber;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.source.ProbeSample;
import io.crosswind.server.source.SaturatedTransfer;
import io.crosswind.server.source.ServerActivity;
import io.crosswind.server.source.SourceGateway;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the load of one server whose gateway is this node, and the path to it. */
final class ServerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ServerMonitor.class);

  /** The bytes of one probe in one direction, with TCP headers and acknowledgements. */
  private static final double PROBE_BYTE_COUNT = 400;

  private static final double LINK_BUDGET_FRACTION = 0.006;
  private static final double MIN_WAN_ROUND_TRIP_SECONDS = 0.01;
  private static final int MIN_CLOCK_READ_COUNT = 2000;
  private static final int MAX_CLOCK_READ_COUNT = 500_000;

  /** Smaller results arrive within TCP's initial window and say nothing about bandwidth. */
  private static final double MIN_TRANSFER_BYTE_COUNT = 30_000;

  private static final double MIN_SATURATED_SECONDS = 0.4;

  private final String server;
  private final SourceGateway gateway;
  private final SiteMonitor site;
  private final LinkEstimator path = new LinkEstimator();
  private int clockReadCount = 30_000;
  private boolean isProbing;
  private SaturatedTransfer takenTransfer = SaturatedTransfer.NONE;
  private @Nullable LinkState firstPath;

  ServerMonitor(String server, SourceGateway gateway, SiteMonitor site) {
    this.server = server;
    this.gateway = gateway;
    this.site = site;
  }

  /** {@code onTransfer} gets the bytes and seconds of a large result's transfer. */
  synchronized StageTracker trackStage(Stage stage, BiConsumer<Double, Double> onTransfer) {
    SiteMonitor.TrackedStage tracked = site.addStage(stage.work());
    int partCount =
        StatementParts.countParts(
            stage, 0, path.getState(MonotonicClock.readSeconds()).roundTripSeconds());
    return progress -> {
      synchronized (this) {
        site.recordProgress(MonotonicClock.readSeconds(), tracked, progress);
      }
      double byteCount =
          ClusterCostModel.computeProtocolByteCount((double) progress.byteCount() / partCount);
      if (progress.state() == StageProgress.State.FINISHED && byteCount > MIN_TRANSFER_BYTE_COUNT) {
        onTransfer.accept(byteCount, progress.networkSeconds());
      }
    };
  }

  /** Returns what a long transfer has shown since the last result, once that spans enough time. */
  synchronized Optional<SaturatedTransfer> takeSaturatedTransfer(SaturatedTransfer total) {
    var increase =
        new SaturatedTransfer(
            total.byteCount() - takenTransfer.byteCount(),
            total.seconds() - takenTransfer.seconds());
    // The totals restart with each session.
    if (increase.seconds() < 0 || increase.seconds() >= MIN_SATURATED_SECONDS) {
      takenTransfer = total;
    }
    return Optional.of(increase).filter(each -> each.seconds() >= MIN_SATURATED_SECONDS);
  }

  synchronized void recordSaturatedTransfer(SaturatedTransfer transfer) {
    path.recordSaturatedTransfer(
        MonotonicClock.readSeconds(), (double) transfer.byteCount(), transfer.seconds());
  }

  /** Records a result from any server of this region, because they share the path. */
  synchronized void recordTransfer(double byteCount, double networkSeconds) {
    path.recordTransfer(MonotonicClock.readSeconds(), byteCount, networkSeconds);
  }

  /**
   * Starts a probe if one is due, and adapts the server's concurrency to its load.
   *
   * @param regionServerCount how many servers share the path, and with it the probe budget
   */
  void pollServer(ServerActivity activity, long regionServerCount) {
    int slotLimit;
    synchronized (this) {
      double nowSeconds = MonotonicClock.readSeconds();
      path.setUp(activity.isReachable());
      site.checkStages(nowSeconds);
      if (!isProbing && activity.isReachable()) {
        LinkState pathState = path.getState(nowSeconds);
        // On a local path a low estimate means a busy gateway, which must not stop the probes.
        double budgetBytesPerSecond =
            pathState.roundTripSeconds() < MIN_WAN_ROUND_TRIP_SECONDS
                ? Double.POSITIVE_INFINITY
                : LINK_BUDGET_FRACTION * pathState.bytesPerSecond();
        LoadProber.ProbeKind kind =
            site.getProber()
                .chooseProbe(
                    nowSeconds,
                    (double) regionServerCount * PROBE_BYTE_COUNT / budgetBytesPerSecond);
        if (kind != LoadProber.ProbeKind.NONE) {
          isProbing = true;
          Thread.ofVirtual().name("probe-" + server).start(() -> probeServer(kind));
        }
      }
      slotLimit = site.getLoad().chooseSlotLimit(nowSeconds);
    }
    gateway.setSlotLimit(server, slotLimit);
  }

  synchronized Report createReport(ServerActivity activity, double maxLagSeconds, boolean isLive) {
    double nowSeconds = MonotonicClock.readSeconds();
    LinkState pathState = path.getState(nowSeconds);
    return new Report.ServerReport(
        server,
        site.getState(nowSeconds, Math.max(1, activity.slotCount())),
        isLive || firstPath == null || !pathState.isUp() ? pathState : firstPath,
        activity.replicaLagSeconds() > maxLagSeconds,
        (float) site.getSlowdown(nowSeconds),
        activity.runningCount(),
        activity.queuedCount(),
        (float) Math.min(nowSeconds, path.getAgeSeconds(nowSeconds)));
  }

  synchronized long getChangeCount() {
    return site.getChangeCount() + path.getChangeCount();
  }

  private void probeServer(LoadProber.ProbeKind kind) {
    double startSeconds;
    double startStageSeconds;
    int readCount;
    synchronized (this) {
      startSeconds = MonotonicClock.readSeconds();
      startStageSeconds = site.getRunningStageSeconds(startSeconds);
      readCount = kind == LoadProber.ProbeKind.GAP ? clockReadCount : 0;
    }
    try {
      recordProbe(kind, gateway.probeServer(server, readCount), startSeconds, startStageSeconds);
    } catch (QueryException failure) {
      LOG.debug("cannot probe server {}: {}", server, failure.getMessage());
    } finally {
      synchronized (this) {
        isProbing = false;
      }
    }
  }

  private synchronized void recordProbe(
      LoadProber.ProbeKind kind,
      ProbeSample sample,
      double startSeconds,
      double startStageSeconds) {
    double nowSeconds = MonotonicClock.readSeconds();
    path.recordRoundTrip(nowSeconds, Math.max(1e-5, sample.roundTripSeconds()));
    LinkState pathState = path.getState(nowSeconds);
    site.setRoundTripSeconds(pathState.roundTripSeconds());
    if (firstPath == null && path.hasSettledRoundTrip()) {
      firstPath = pathState;
    }

    if (kind == LoadProber.ProbeKind.GAP && sample.cpuSeconds() > 0) {
      site.recordProbe(
          nowSeconds,
          sample.elapsedSeconds() / sample.cpuSeconds(),
          Math.max(
              0,
              sample.extraProcessCount()
                  + (site.getRunningStageSeconds(nowSeconds) - startStageSeconds)
                      / (nowSeconds - startSeconds)));
      clockReadCount =
          Math.clamp(
              Math.round(clockReadCount * LoadProber.GAP_PROBE_SECONDS / sample.cpuSeconds()),
              MIN_CLOCK_READ_COUNT,
              MAX_CLOCK_READ_COUNT);
    }
    site.recordBusyCount(nowSeconds, kind, sample.busyBackendCount());
  }
}
