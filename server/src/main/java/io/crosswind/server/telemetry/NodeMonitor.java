package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.estimation.LoadProber;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.SiteMonitor;
import io.crosswind.planner.estimation.ThroughputWindow;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;

/** Measures the load of this node, with the same gap probe as at a server. */
final class NodeMonitor {
  /** A longer interval between two clock reads means that the thread was not on a core. */
  private static final long MAX_RUNNING_GAP_NANOS = 200_000;

  /** Covers the wait of a deferred query and its admission. */
  private static final double THROUGHPUT_LIMIT_SECONDS = 5;

  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final SiteMonitor site = new SiteMonitor(coreCount);
  private final ThroughputWindow throughput = new ThroughputWindow();
  private volatile double lastDeferralSeconds = Double.NEGATIVE_INFINITY;

  /** Records that a query has begun or ended its wait for admission. */
  void recordDeferral() {
    lastDeferralSeconds = MonotonicClock.readSeconds();
  }

  synchronized StageTracker trackStage(Stage stage) {
    SiteMonitor.TrackedStage tracked = site.addStage(MonotonicClock.readSeconds(), stage.work());
    return new StageTracker() {
      @Override
      public double recordProgress(StageProgress progress) {
        synchronized (NodeMonitor.this) {
          double nowSeconds = MonotonicClock.readSeconds();
          site.recordProgress(nowSeconds, tracked, progress);
          if (progress.state() == StageProgress.State.FINISHED) {
            throughput.recordStage(
                nowSeconds, progress.executionSeconds(), stage.work().expected().cpuSeconds());
          }
          return site.getAttainedService(tracked);
        }
      }

      @Override
      public void setExclusive(boolean isExclusive) {
        synchronized (NodeMonitor.this) {
          site.setExclusive(tracked, isExclusive);
        }
      }
    };
  }

  /** Runs a probe on the calling thread if one is due. */
  void pollNode() {
    double startSeconds;
    double startStageSeconds;
    synchronized (this) {
      startSeconds = MonotonicClock.readSeconds();
      site.checkStages(startSeconds);
      if (site.getProber().chooseProbe(startSeconds, 0) != LoadProber.ProbeKind.GAP) {
        return;
      }
      startStageSeconds = site.getRunningStageSeconds(startSeconds);
    }
    double slowdown = measureSlowdown();
    synchronized (this) {
      double nowSeconds = MonotonicClock.readSeconds();
      site.recordProbe(
          nowSeconds,
          slowdown,
          (site.getRunningStageSeconds(nowSeconds) - startStageSeconds)
              / (nowSeconds - startSeconds));
    }
  }

  synchronized Report createReport(long spoolByteCount) {
    double nowSeconds = MonotonicClock.readSeconds();
    LoadState load = site.getState(nowSeconds, coreCount);
    // A burst's planning ends, whereas that of a lasting overload keeps delaying the stages.
    boolean isInSlowStart = nowSeconds - lastDeferralSeconds < THROUGHPUT_LIMIT_SECONDS;
    return new Report.NodeReport(
        isInSlowStart ? throughput.limitSlowdown(nowSeconds, load) : load, spoolByteCount);
  }

  private static double measureSlowdown() {
    long startNanos = System.nanoTime();
    long previousNanos = startNanos;
    long runningNanos = 0;
    while (MonotonicClock.toSeconds(runningNanos) < LoadProber.GAP_PROBE_SECONDS) {
      long nowNanos = System.nanoTime();
      runningNanos += Math.min(nowNanos - previousNanos, MAX_RUNNING_GAP_NANOS);
      previousNanos = nowNanos;
    }
    return (double) (previousNanos - startNanos) / (double) runningNanos;
  }
}
