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
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.LoadBalancingPolicy;
import io.crosswind.server.source.ProbeSample;
import io.crosswind.server.source.SaturatedTransfer;
import io.crosswind.server.source.ServerActivity;
import io.crosswind.server.source.ServerInstance;
import io.crosswind.server.source.SourceGateway;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the load of one server whose gateway is this node, and the path to it. */
final class ServerMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerMonitor.class);

  private static final int MIN_CLOCK_READ_COUNT = 2000;
  private static final int MAX_CLOCK_READ_COUNT = 500_000;

  private static final double MIN_SATURATED_SECONDS = 0.4;

  /** Without stages, a server is polled as often as its activity is sampled. */
  private static final double UNUSED_POLL_INTERVAL_SECONDS = 0.5;

  /** Equal for the databases of one server that share a path, and therefore their probes. */
  record ProbeTarget(ServerInstance instance, String endpoint) {}

  /** A probe that {@link #pollServer} has chosen. */
  private record Probe(ProbeTarget target, LoadProber.ProbeKind kind, int paddingByteCount) {}

  /** The state of a monitor when a probe began. */
  private record ProbeStart(ServerMonitor monitor, double seconds, double stageSeconds) {}

  private final String server;
  private final SourceGateway gateway;
  private final SiteMonitor site;
  private final RegionPath path;
  private int clockReadCount = 30_000;
  private boolean isProbing;
  private volatile @Nullable ProbeTarget probeTarget;
  private double nextPollSeconds = Double.NEGATIVE_INFINITY;
  private long polledChangeCount;
  private boolean wasReachable;

  /** Null after an event that may have changed the report. */
  private @Nullable Report cachedReport;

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
      requestPoll();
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

  private void requestPoll() {
    nextPollSeconds = Double.NEGATIVE_INFINITY;
    cachedReport = null;
  }

  synchronized boolean isPollDue(boolean isReachable) {
    return site.hasStages()
        || isReachable != wasReachable
        || MonotonicClock.readSeconds() >= nextPollSeconds
        || getChangeCount() != polledChangeCount;
  }

  /**
   * Adapts the server's concurrency to its load. Starts a probe if one is due. {@code target} is
   * null without a session.
   */
  void pollServer(
      ServerActivity activity, @Nullable ProbeTarget target, Collection<ServerMonitor> monitors) {
    int slotLimit;
    Probe probe = null;
    synchronized (this) {
      double nowSeconds = MonotonicClock.readSeconds();
      if (target != null
          && !target.equals(probeTarget)
          && monitors.stream().anyMatch(monitor -> target.equals(monitor.probeTarget))) {
        site.getProber().exhaustBudget(nowSeconds);
      }
      probeTarget = target;
      wasReachable = activity.isReachable();
      path.setUp(server, activity.isReachable());
      recordSaturatedTransfer(activity.saturatedTransfer());
      site.setDisk(nowSeconds, activity.disk());
      site.checkStages(nowSeconds);
      if (!isProbing && activity.isReachable() && target != null) {
        LoadProber.ProbeKind kind =
            site.getProber()
                .chooseProbe(nowSeconds, path.computeActivitySampleIntervalSeconds(server));
        int paddingByteCount = kind == LoadProber.ProbeKind.NONE ? path.choosePadding(server) : 0;
        if (kind != LoadProber.ProbeKind.NONE || paddingByteCount > 0) {
          isProbing = true;
          probe = new Probe(target, kind, paddingByteCount);
        }
      }
      slotLimit = site.getLoad().chooseSlotLimit(nowSeconds);
      nextPollSeconds = nowSeconds + UNUSED_POLL_INTERVAL_SECONDS;
      polledChangeCount = getChangeCount();
      cachedReport = null;
    }
    gateway.setSlotLimit(server, slotLimit);
    gateway.setWindowByteCount(server, path.getState(server).getWindowByteCount());
    if (probe != null) {
      startProbe(probe, monitors);
    }
  }

  /** A probe measures the whole server, so it serves those of {@code monitors} with its target. */
  private void startProbe(Probe probe, Collection<ServerMonitor> monitors) {
    List<ProbeStart> starts = new ArrayList<>(List.of(recordProbeStart(LoadProber.ProbeKind.NONE)));
    for (ServerMonitor monitor : monitors) {
      if (probe.target().equals(monitor.probeTarget)
          && monitor.path.equals(path)
          && !monitor.equals(this)) {
        starts.add(monitor.recordProbeStart(probe.kind()));
      }
    }
    Thread.ofVirtual().name("probe-" + server).start(() -> probeServer(probe, starts));
  }

  private synchronized ProbeStart recordProbeStart(LoadProber.ProbeKind uncountedKind) {
    double nowSeconds = MonotonicClock.readSeconds();
    site.getProber().recordProbeStart(nowSeconds, uncountedKind);
    return new ProbeStart(this, nowSeconds, site.getRunningStageSeconds(nowSeconds));
  }

  /** Returns the last report if nothing has changed it. */
  synchronized Optional<Report> findCachedReport() {
    return site.hasStages() ? Optional.empty() : Optional.ofNullable(cachedReport);
  }

  synchronized Report createReport(ServerActivity activity, ClusterConfig config) {
    double nowSeconds = MonotonicClock.readSeconds();
    LinkState pathState = path.getState(server);
    LinkState firstState =
        path.hasSettledRoundTrip(server) ? firstPath.updateState(pathState) : pathState;
    var report =
        new Report.ServerReport(
            server,
            site.getState(nowSeconds, Math.max(1, activity.slotCount())),
            config.planner().liveCosts() || !pathState.isUp() ? pathState : firstState,
            activity.replicaLagSeconds() > config.limits().maxReplicaLagMs() / 1e3,
            (float) site.getSlowdown(nowSeconds),
            activity.runningCount(),
            activity.queuedCount(),
            (float) path.getAgeSeconds(server),
            1,
            activity.hasSerialSnapshots(),
            (float) path.getBandwidthAgeSeconds(server));
    cachedReport =
        config.planner().loadBalancingPolicies().contains(LoadBalancingPolicy.DRAIN_RATE)
            ? DrainCalibration.calibrateReport(report, activity.drainRate())
            : report;
    return cachedReport;
  }

  synchronized long getChangeCount() {
    return site.getChangeCount() + path.getChangeCount(server);
  }

  private synchronized LoadState readLoad() {
    return site.getState(MonotonicClock.readSeconds(), 1);
  }

  private void probeServer(Probe probe, List<ProbeStart> starts) {
    int readCount;
    synchronized (this) {
      readCount = probe.kind() == LoadProber.ProbeKind.GAP ? clockReadCount : 0;
    }
    try {
      ProbeSample sample = gateway.probeServer(server, readCount, probe.paddingByteCount());
      if (probe.paddingByteCount() == 0) {
        path.recordRoundTrip(
            starts.stream().map(start -> start.monitor().server).toList(),
            sample.roundTripSeconds());
      } else {
        path.recordPadding(server, probe.paddingByteCount(), sample.roundTripSeconds());
      }
      starts.forEach(start -> start.monitor().recordProbe(probe, readCount, sample, start));
    } catch (QueryException failure) {
      LOGGER.debug("cannot probe server {}: {}", server, failure.getMessage());
    } finally {
      synchronized (this) {
        isProbing = false;
      }
    }
  }

  private synchronized void recordProbe(
      Probe probe, int readCount, ProbeSample sample, ProbeStart start) {
    LoadProber.ProbeKind kind = probe.kind();
    double nowSeconds = MonotonicClock.readSeconds();
    LinkState pathState = path.getState(server);
    site.setRoundTripSeconds(pathState.roundTripSeconds());
    if (kind == LoadProber.ProbeKind.GAP && sample.cpuSeconds() > 0) {
      double slowdown = sample.elapsedSeconds() / sample.cpuSeconds();
      double trackedCount =
          (site.getRunningStageSeconds(nowSeconds) - start.stageSeconds())
              / (nowSeconds - start.seconds());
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
              Math.round(readCount * LoadProber.GAP_PROBE_SECONDS / sample.cpuSeconds()),
              MIN_CLOCK_READ_COUNT,
              MAX_CLOCK_READ_COUNT);
    }
    site.recordBusyCount(nowSeconds, kind, sample.busyBackendCount());
    if (kind != LoadProber.ProbeKind.ACTIVITY || site.getProber().hasActivityChanged()) {
      requestPoll();
    }
  }
}
