package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.estimation.FirstLinkState;
import io.crosswind.planner.estimation.LoadEstimator;
import io.crosswind.planner.estimation.LoadProber;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.source.ProbeSample;
import io.crosswind.server.source.SaturatedTransfer;
import io.crosswind.server.source.ServerActivity;
import io.crosswind.server.source.SourceGateway;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the load of one server whose gateway is this node, and the path to it. */
final class ServerMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerMonitor.class);

  private static final int MIN_CLOCK_READ_COUNT = 2000;
  private static final int MAX_CLOCK_READ_COUNT = 500_000;

  private static final double MIN_SATURATED_SECONDS = 0.4;

  private final String server;
  private final SourceGateway gateway;
  private final SiteMonitor site;
  private final RegionPath path;
  private int clockReadCount = 30_000;
  private boolean isProbing;
  private SaturatedTransfer takenTransfer = SaturatedTransfer.NONE;
  private final FirstLinkState firstPath = new FirstLinkState();

  ServerMonitor(String server, SourceGateway gateway, SiteMonitor site, RegionPath path) {
    this.path = path;
    this.server = server;
    this.gateway = gateway;
    this.site = site;
  }

  synchronized StageTracker trackStage(Stage stage) {
    SiteMonitor.TrackedStage tracked = site.addStage(MonotonicClock.readSeconds(), stage.work());
    if (stage.operation() instanceof Operation.SourceSql sql && sql.keyedScan() != null) {
      site.markMergeable(
          tracked, List.of(sql.keyedScan().scanSql(), sql.keyedScan().columnTypes()));
    }
    return new StageTracker() {
      @Override
      public double recordProgress(StageProgress progress) {
        return recordStageProgress(stage, tracked, progress);
      }

      @Override
      public void recordTransfer(long byteCount, double networkSeconds) {
        path.recordResult((double) byteCount, networkSeconds);
      }

      @Override
      public void markUnchunked() {
        synchronized (ServerMonitor.this) {
          site.markUnchunked(tracked);
        }
      }

      @Override
      public void markMerged(int memberCount) {
        synchronized (ServerMonitor.this) {
          site.markMerged(tracked, memberCount);
        }
      }
    };
  }

  private double recordStageProgress(
      Stage stage, SiteMonitor.TrackedStage tracked, StageProgress progress) {

    double attainedSeconds;
    boolean isMerged;
    synchronized (this) {
      site.recordProgress(MonotonicClock.readSeconds(), tracked, progress);
      attainedSeconds = site.getAttainedCpuSeconds(tracked, progress);
      isMerged = tracked.isMerged();
    }
    if (progress.state() == StageProgress.State.FINISHED && progress.scan() == null && !isMerged) {
      if (LOGGER.isDebugEnabled()) {
        LOGGER.debug(
            "a stage at {} attained {} idle seconds; {}; {}; {}; {}",
            server,
            attainedSeconds,
            stage.work(),
            progress,
            path.getState(server),
            readLoad());
      }
    }
    return attainedSeconds;
  }

  /** Records what a long transfer has shown since the last call, once that spans enough time. */
  private void recordSaturatedTransfer(SaturatedTransfer total) {
    var increase =
        new SaturatedTransfer(
            total.byteCount() - takenTransfer.byteCount(),
            total.seconds() - takenTransfer.seconds());
    // The totals restart with each session.
    if (increase.seconds() < 0 || increase.seconds() >= MIN_SATURATED_SECONDS) {
      takenTransfer = total;
    }
    if (increase.seconds() >= MIN_SATURATED_SECONDS) {
      path.recordSaturatedTransfer(increase);
    }
  }

  /** Starts a probe if one is due, and adapts the server's concurrency to its load. */
  void pollServer(ServerActivity activity) {
    int slotLimit;
    synchronized (this) {
      double nowSeconds = MonotonicClock.readSeconds();
      path.setUp(server, activity.isReachable());
      recordSaturatedTransfer(activity.saturatedTransfer());
      site.setDisk(nowSeconds, activity.disk());
      site.checkStages(nowSeconds);
      if (!isProbing && activity.isReachable()) {
        LoadProber.ProbeKind kind =
            site.getProber()
                .chooseProbe(nowSeconds, path.computeActivitySampleIntervalSeconds(server));
        int paddingByteCount = kind == LoadProber.ProbeKind.NONE ? path.choosePadding(server) : 0;
        if (kind != LoadProber.ProbeKind.NONE || paddingByteCount > 0) {
          isProbing = true;
          Thread.ofVirtual()
              .name("probe-" + server)
              .start(() -> probeServer(kind, paddingByteCount));
        }
      }
      slotLimit = site.getLoad().chooseSlotLimit(nowSeconds);
    }
    gateway.setSlotLimit(server, slotLimit);
    gateway.setWindowByteCount(server, path.getState(server).getWindowByteCount());
  }

  synchronized Report createReport(ServerActivity activity, double maxLagSeconds, boolean isLive) {
    double nowSeconds = MonotonicClock.readSeconds();
    LinkState pathState = path.getState(server);
    LinkState firstState =
        path.hasSettledRoundTrip(server) ? firstPath.updateState(pathState) : pathState;
    return new Report.ServerReport(
        server,
        site.getState(nowSeconds, Math.max(1, activity.slotCount())),
        isLive || !pathState.isUp() ? pathState : firstState,
        activity.replicaLagSeconds() > maxLagSeconds,
        (float) site.getSlowdown(nowSeconds),
        activity.runningCount(),
        activity.queuedCount(),
        (float) path.getAgeSeconds(server),
        1);
  }

  synchronized long getChangeCount() {
    return site.getChangeCount() + path.getChangeCount(server);
  }

  private synchronized LoadState readLoad() {
    return site.getState(MonotonicClock.readSeconds(), 1);
  }

  private void probeServer(LoadProber.ProbeKind kind, int paddingByteCount) {
    double startSeconds;
    double startStageSeconds;
    int readCount;
    synchronized (this) {
      startSeconds = MonotonicClock.readSeconds();
      startStageSeconds = site.getRunningStageSeconds(startSeconds);
      readCount = kind == LoadProber.ProbeKind.GAP ? clockReadCount : 0;
    }
    try {
      ProbeSample sample = gateway.probeServer(server, readCount, paddingByteCount);
      path.recordProbe(server, paddingByteCount, sample.roundTripSeconds());
      recordProbe(kind, sample, startSeconds, startStageSeconds);
    } catch (QueryException failure) {
      LOGGER.debug("cannot probe server {}: {}", server, failure.getMessage());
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
    LinkState pathState = path.getState(server);
    site.setRoundTripSeconds(pathState.roundTripSeconds());
    if (kind == LoadProber.ProbeKind.GAP && sample.cpuSeconds() > 0) {
      double slowdown = sample.elapsedSeconds() / sample.cpuSeconds();
      double trackedCount =
          (site.getRunningStageSeconds(nowSeconds) - startStageSeconds)
              / (nowSeconds - startSeconds);
      // The tracked count lags behind chunks that have just started. The server's own count is of
      // one instant, so it only explains a delay that the probe has had.
      double delayingCount = slowdown * site.getState(nowSeconds, 1).coreCount() - 1;
      site.recordProbe(
          nowSeconds,
          slowdown,
          Math.max(
              Math.max(0, trackedCount - sample.waitingBackendCount()),
              slowdown < LoadEstimator.MAX_UNLOADED_SLOWDOWN
                  ? 0
                  : Math.min(
                      sample.activeBackendCount() - sample.waitingBackendCount(), delayingCount)));

      clockReadCount =
          Math.clamp(
              Math.round(clockReadCount * LoadProber.GAP_PROBE_SECONDS / sample.cpuSeconds()),
              MIN_CLOCK_READ_COUNT,
              MAX_CLOCK_READ_COUNT);
    }
    site.recordBusyCount(nowSeconds, kind, sample.busyBackendCount());
  }
}
