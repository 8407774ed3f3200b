package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.cost.StorageState;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the stages of one server or node. It knows the site's backlog, and it divides each
 * stage's time into work, which it reports, and slowdown, which the load model learns.
 */
public final class SiteMonitor {
  /** Scheduling and timer noise, which dominates the time of shorter stages. */
  private static final double TIMING_NOISE_SECONDS = 0.003;

  /**
   * A stage whose work is less certain than this, as that of a new statement is, says nothing on
   * load.
   */
  private static final double MAX_LOAD_SAMPLE_DEVIATION = 0.7;

  /**
   * A stage that has just started counts as backlog for at most this long, whatever its estimate.
   */
  private static final double MAX_UNPROVEN_SECONDS = 60;

  private static final double MIN_LONG_STAGE_SECONDS = 0.1;
  private static final double OUTLIER_DEVIATION_COUNT = 2.5;
  private static final double MAX_DEFERRAL_SECONDS = 2.5;

  /** The interval at which a gateway samples the wait event of a statement. */
  private static final double WAIT_SAMPLE_SECONDS = 0.2;

  /** The wait samples that weigh as much as the predicted share of I/O. */
  private static final double PRIOR_WAIT_SAMPLE_COUNT = 2;

  /** How much the cache misses of one statement differ from the table's average. */
  private static final double MISS_LOG_DEVIATION = 0.3;

  /** A stage from its dispatch to its final state. */
  public static final class TrackedStage {
    private final WorkEstimate work;
    private final LoadState dispatchLoad;

    /** The expected time on the idle site, with I/O wait. */
    private final double idleSeconds;

    /** A chunked scan is no backlog: the scan schedule reports its work. */
    private boolean isChunked;

    /** Whether its inputs are complete, and whether the scan schedule has been read since. */
    private boolean isReady;

    private boolean isListed;
    private boolean isExclusive;

    /** Equal for the stages that may be merged; null for any other. */
    private @Nullable Object mergeShape;

    private final long dispatchActivityChangeCount;
    private boolean isRunning;
    private boolean hasRun;
    private double weight;
    private final double storageFraction;

    /** While the stage runs, its load integral minus the site's. */
    private LoadIntegral loadIntegral = LoadIntegral.ZERO;

    private boolean isReportedOverdue;

    /** The idle seconds of a scan's finished chunks, and their elapsed seconds. */
    private double chunkService;

    private double chunkSeconds;

    /** The stage's load integral when {@link #chunkService} last grew. */
    private LoadIntegral chunkLoadIntegral = LoadIntegral.ZERO;

    /** The stages that share its statement, including itself. */
    private int memberCount = 1;

    public boolean isMerged() {
      return memberCount > 1;
    }

    private TrackedStage(
        WorkEstimate work, LoadState dispatchLoad, long dispatchActivityChangeCount) {
      this.dispatchLoad = dispatchLoad;
      this.dispatchActivityChangeCount = dispatchActivityChangeCount;
      this.work = work;
      isChunked = dispatchLoad.findScheduledScan(work.expected()).isPresent();
      idleSeconds = dispatchLoad.computeIdleSeconds(work.expected());
      storageFraction = idleSeconds == 0 ? 0 : 1 - work.expected().cpuSeconds() / idleSeconds;
    }
  }

  /**
   * A finished stage.
   *
   * @param loadIntegral what the load model assumed while the stage ran
   * @param maxExternalSlowdown bounds the slowdown that is not the stage's own doing
   */
  private record Sample(
      WorkEstimate work,
      double expectedSeconds,
      StageProgress progress,
      LoadIntegral loadIntegral,
      double storageFraction,
      double maxExternalSlowdown,
      double finishSeconds) {
    double computeSlowdown() {
      return loadIntegral.computeSlowdown(storageFraction);
    }
  }

  private final LoadEstimator load;
  private final LoadProber prober;
  private final StorageEstimator storage = new StorageEstimator();
  private final MergeEstimator merges = new MergeEstimator();
  private final LoadForecaster forecaster = new LoadForecaster();

  private final Set<TrackedStage> stages = new LinkedHashSet<>();
  private final List<Sample> deferredSamples = new ArrayList<>();
  private double roundTripSeconds;
  private int runningCount;

  /** The running stages, each weighted by the fraction of its time that it is at the server. */
  private double runningWeight;

  private double updateSeconds;

  /** The load integral of a stage that has been running since the start. */
  private LoadIntegral loadIntegral = LoadIntegral.ZERO;

  private double runningStageSeconds;

  public SiteMonitor(double minCoreCount) {
    load = new LoadEstimator(minCoreCount);
    prober = new LoadProber(load);
  }

  public LoadEstimator getLoad() {
    return load;
  }

  public boolean hasStages() {
    return !stages.isEmpty();
  }

  public LoadProber getProber() {
    return prober;
  }

  /** Sets the round trip between the server and its gateway. */
  public void setRoundTripSeconds(double seconds) {
    roundTripSeconds = seconds;
  }

  /** Sets what the server's gateway has measured of its device, and its running scans. */
  public void setDisk(double nowSeconds, DiskState disk) {
    advanceClock(nowSeconds);
    storage.setDisk(disk);
    stages.forEach(stage -> stage.isListed = stage.isReady);
  }

  public TrackedStage addStage(double nowSeconds, WorkEstimate work) {
    // The site's running sums would never recover from one value that is not finite.
    var stage =
        new TrackedStage(
            Double.isFinite(work.expected().cpuSeconds())
                ? work
                : new WorkEstimate(
                    work.logicalKey(), new WorkEstimate.Work(0, 0, 0), Double.POSITIVE_INFINITY),
            getCurrentLoad(nowSeconds, Integer.MAX_VALUE),
            prober.getActivityChangeCount());
    stages.add(stage);
    return stage;
  }

  /**
   * Notes that {@code stage} will run as one of {@code memberCount} in one statement. It stays in
   * the backlog until it ends, and neither the work model nor the load model learns from it.
   */
  public void markMerged(TrackedStage stage, int memberCount) {
    stage.memberCount = memberCount;
  }

  /** Notes that {@code stage} may be merged with the other stages of {@code shape}. */
  public void markMergeable(TrackedStage stage, Object shape) {
    stage.mergeShape = shape;
    merges.addStage(shape);
  }

  /** Notes that {@code stage}, which has not started, will run as one statement. */
  public void markUnchunked(TrackedStage stage) {
    stage.isChunked = false;
  }

  /** Notes whether stages like {@code stage} run one at a time, so that each takes every slot. */
  public void setExclusive(TrackedStage stage, boolean isExclusive) {
    stage.isExclusive = isExclusive;
  }

  public void recordProgress(double nowSeconds, TrackedStage stage, StageProgress progress) {
    boolean isRunning = progress.state() == StageProgress.State.RUNNING;
    if (!stages.contains(stage)) {
      return;
    }
    advanceClock(nowSeconds);
    if (isRunning && !stage.isRunning) {
      double idleSeconds = stage.idleSeconds + 1e-6;
      stage.weight =
          stage.isChunked ? 0 : idleSeconds / (idleSeconds + roundTripSeconds) / stage.memberCount;
      prober.recordUse(nowSeconds);
      runningCount++;
      runningWeight += stage.weight;
      stage.hasRun = true;
      stage.loadIntegral = stage.loadIntegral.addScaled(loadIntegral, -1);
      if (!stage.isChunked && !stage.isMerged()) {
        storage.recordStart(idleSeconds, stage.storageFraction);
      }
      if (load.mayHaveMoreCores(runningWeight)) {
        prober.requestGapProbe();
      }
    } else if (!isRunning && stage.isRunning) {
      runningCount--;
      runningWeight = runningCount == 0 ? 0 : runningWeight - stage.weight;
      stage.loadIntegral = stage.loadIntegral.addScaled(loadIntegral, 1);
    }
    stage.isRunning = isRunning;
    stage.isReady = progress.state() != StageProgress.State.WAITING;
    if (stage.mergeShape != null && progress.state().isFinal()) {
      recordMergeable(stage, stage.mergeShape, progress);
    }
    switch (progress.state()) {
      case WAITING, QUEUED, RUNNING -> {}
      case FAILED, CANCELLED -> stages.remove(stage);
      case FINISHED -> {
        stages.remove(stage);
        if (stage.hasRun && !stage.isMerged()) {
          double storageFraction = estimateStorageFraction(stage, progress);
          addSample(
              nowSeconds,
              new Sample(
                  stage.work,
                  stage.idleSeconds,
                  progress,
                  stage.loadIntegral,
                  storageFraction,
                  computeMaxExternalSlowdown(stage, storageFraction),
                  nowSeconds));
        }
      }
    }
  }

  private void recordMergeable(TrackedStage stage, Object shape, StageProgress progress) {
    merges.removeStage(shape);
    if (progress.state() != StageProgress.State.FINISHED || !stage.hasRun || stage.isChunked) {
      return;
    }
    if (stage.isMerged()) {
      double idleSeconds =
          computeServerSeconds(progress)
              / stage.loadIntegral.computeSlowdown(stage.storageFraction);
      merges.recordMember(shape, stage.memberCount, idleSeconds / (stage.idleSeconds + 1e-6));
    } else if (progress.queueSeconds() > stage.idleSeconds) {
      merges.recordQueuedStatement(shape);
    }
  }

  /** Returns the integral over time of the number of running stages. */
  public double getRunningStageSeconds(double nowSeconds) {
    advanceClock(nowSeconds);
    return runningStageSeconds;
  }

  /** Records the number of other sessions that a probe of either kind found busy. */
  public void recordBusyCount(double nowSeconds, LoadProber.ProbeKind kind, int busyCount) {
    advanceClock(nowSeconds);
    prober.recordBusyCount(kind, busyCount);
    load.setHasBusySessions(busyCount > 0);
    // Sessions that have ended use no core. A gap probe confirms that once its budget allows.
    LoadState state = getCurrentLoad(nowSeconds, 1);
    if (prober.hasActivityChanged()
        && 2 * busyCount < state.backgroundProcessCount()
        && 2 * prober.getExplainedBusyCount() > state.backgroundProcessCount()
        && state.backgroundProcessCount() > state.coreCount()) {
      recordProbe(nowSeconds, (1 + busyCount) / state.coreCount(), 0);
    }
    // Until the requested gap probe has run, it is unknown whether new sessions use the CPU.
    if (!prober.hasActivityChanged() || busyCount < storage.getSessionCount()) {
      storage.recordSessionCount(
          nowSeconds,
          Math.max(0, busyCount - getCurrentLoad(nowSeconds, 1).backgroundProcessCount()));
    }
  }

  /** Returns the slowdown of a single typical stage that the server's own traffic causes. */
  public double getSlowdown(double nowSeconds) {
    StorageState state = storage.getState(nowSeconds);
    return (1 - state.typicalFraction()) * load.getSlowdown(nowSeconds)
        + state.typicalFraction() * state.slowdown();
  }

  public long getChangeCount() {
    return load.getChangeCount() + storage.getChangeCount();
  }

  /** Records a gap probe; see {@link LoadEstimator#recordProbe}. */
  public void recordProbe(double nowSeconds, double slowdown, double ownStageCount) {
    advanceClock(nowSeconds);
    double oldRate = computeCpuRate(nowSeconds);
    boolean isStep = load.recordProbe(nowSeconds, slowdown, ownStageCount);
    if (isStep) {
      correctService(
          nowSeconds - prober.estimateStepSeconds(), computeCpuRate(nowSeconds) / oldRate);
    }
    // It is unknown how much of a stage ran before a step, so its time teaches nothing.
    if (!isStep) {
      deferredSamples.forEach(sample -> learnSample(nowSeconds, sample));
    }

    deferredSamples.clear();
  }

  private double computeCpuRate(double nowSeconds) {
    return 1
        / getCurrentLoad(nowSeconds, Math.max(1, runningCount)).computeSlowdown(runningWeight, 0);
  }

  /** Rescales the service that running stages were credited between a step and its detection. */
  private void correctService(double unnoticedSeconds, double rateRatio) {
    for (TrackedStage stage : stages) {
      LoadIntegral attained = stage.loadIntegral.addScaled(loadIntegral, 1);
      if (stage.isRunning && attained.seconds() > 0) {
        double service = attained.cpuService() * Math.min(1, unnoticedSeconds / attained.seconds());
        stage.loadIntegral =
            stage.loadIntegral.addScaled(new LoadIntegral(0, service, 0, 0, 0), rateRatio - 1);
      }
    }
  }

  /** Treats overdue running stages as evidence of load; to be called several times a second. */
  public void checkStages(double nowSeconds) {
    advanceClock(nowSeconds);
    forecaster.recordSlowdown(nowSeconds, getCurrentLoad(nowSeconds, 1).computeSlowdown(1));
    prober.setHasLongStage(
        stages.stream()
            .anyMatch(stage ->
                stage.isRunning
                    && Math.max(stage.idleSeconds, getAttainedService(stage))
                        > MIN_LONG_STAGE_SECONDS));
    for (TrackedStage stage : stages) {
      if (stage.isRunning
          && !stage.isChunked
          && !stage.isReportedOverdue
          && getAttainedService(stage) > 0.05 + roundTripSeconds + 2 * stage.idleSeconds) {
        stage.isReportedOverdue = true;
        prober.requestGapProbe();
      }
    }
    if (load.mayHaveMoreCores(storage.getDisk().scans().runningChunkCount())) {
      prober.requestGapProbe();
    }
    while (!deferredSamples.isEmpty()
        && nowSeconds - deferredSamples.getFirst().finishSeconds() > MAX_DEFERRAL_SECONDS) {
      learnSample(nowSeconds, deferredSamples.removeFirst());
    }
  }

  public LoadState getState(double nowSeconds, int slotCount) {
    advanceClock(nowSeconds);
    List<Backlog.Group> groups = new ArrayList<>(stages.size());
    List<WorkEstimate.Work> unlistedScans = new ArrayList<>();
    for (TrackedStage stage : stages) {
      if (stage.isChunked) {
        if (!stage.isListed) {
          unlistedScans.add(stage.work.expected());
        }
        continue;
      }
      groups.add(
          new Backlog.Group(
              stage.mergeShape == null
                  ? (stage.isExclusive ? slotCount : 1)
                  : merges.estimateWorkFraction(stage.mergeShape, slotCount),
              RemainingWork.estimateIdleSeconds(
                  Math.min(stage.idleSeconds, MAX_UNPROVEN_SECONDS + 2 * getAttainedService(stage)),
                  getAttainedService(stage))));
    }
    return getCurrentLoad(nowSeconds, slotCount)
        .withBacklog(Backlog.mergeGroups(groups))
        .addScans(unlistedScans);
  }

  private LoadState getCurrentLoad(double nowSeconds, int slotCount) {
    return load.getState(nowSeconds, slotCount, Backlog.EMPTY)
        .withStorageAndForecast(storage.getState(nowSeconds), forecaster.getForecast());
  }

  /**
   * Slowdown that has appeared since the dispatch without any new session is taken to come from the
   * stage's own query, such as a scan that leaves the cache. It will be gone at the next dispatch.
   */
  private double computeMaxExternalSlowdown(TrackedStage stage, double storageFraction) {
    return prober.getActivityChangeCount() == stage.dispatchActivityChangeCount
        ? stage.dispatchLoad.computeSlowdown(
            1 + stage.loadIntegral.computeOtherStageCount(), storageFraction)
        : Double.POSITIVE_INFINITY;
  }

  /** Combines the predicted share of I/O with the sampled one. */
  private static double estimateStorageFraction(TrackedStage stage, StageProgress progress) {
    double serverSeconds = computeServerSeconds(progress);
    double sampleCount = serverSeconds / WAIT_SAMPLE_SECONDS - 0.5;
    if (stage.storageFraction == 0 || stage.isChunked || sampleCount <= 0) {
      return stage.storageFraction;
    }
    double sampledFraction =
        StorageState.toDeviceFraction(Math.min(1, progress.storageSeconds() / serverSeconds));
    return stage.storageFraction
        + sampleCount
            / (sampleCount + PRIOR_WAIT_SAMPLE_COUNT)
            * (sampledFraction - stage.storageFraction);
  }

  /** Returns the CPU time that the stage has received, in idle seconds; 0 if it is merged. */
  public double getAttainedCpuSeconds(TrackedStage stage, StageProgress progress) {
    StageProgress.ScanProgress scan = progress.scan();
    LoadIntegral attained =
        stage.isRunning ? stage.loadIntegral.addScaled(loadIntegral, 1) : stage.loadIntegral;
    if (stage.isMerged()) {
      return getAttainedService(stage);
    }
    if (scan == null) {
      double storageFraction = estimateStorageFraction(stage, progress);
      return attained.seconds() / attained.computeSlowdown(storageFraction) * (1 - storageFraction);
    }
    // Load that came after a chunk has not delayed it.
    if (scan.busySeconds() > stage.chunkSeconds) {
      LoadIntegral recent = attained.addScaled(stage.chunkLoadIntegral, -1);
      stage.chunkService +=
          (scan.busySeconds() - stage.chunkSeconds)
              / (recent.seconds() > TIMING_NOISE_SECONDS ? recent : attained).computeSlowdown(0);
      stage.chunkSeconds = scan.busySeconds();
      stage.chunkLoadIntegral = attained;
    }
    return stage.chunkService;
  }

  /** Returns the idle seconds of work that the stage has received, as of the last update. */
  public double getAttainedService(TrackedStage stage) {
    LoadIntegral attained =
        stage.isRunning ? stage.loadIntegral.addScaled(loadIntegral, 1) : stage.loadIntegral;
    return stage.isMerged()
        ? 0
        : attained.seconds() / attained.computeSlowdown(stage.storageFraction);
  }

  private static double computeChunkSlowdown(LoadState state) {
    return state.workFactor()
        * Math.max(
            1,
            (state.backgroundProcessCount()
                    + Math.max(1, state.storage().disk().scans().runningChunkCount()))
                / state.coreCount());
  }

  private void advanceClock(double nowSeconds) {
    if (runningCount > 0) {
      double seconds = nowSeconds - updateSeconds;
      runningStageSeconds +=
          (runningWeight + storage.getDisk().scans().runningChunkCount()) * seconds;
      LoadState state = getCurrentLoad(nowSeconds, runningCount);
      var rates =
          new LoadIntegral(
              1,
              1
                  / (runningWeight == 0
                      ? computeChunkSlowdown(state)
                      : state.computeSlowdown(runningWeight, 0)),
              1 / state.computeSlowdown(runningWeight, 1),
              Math.max(0, runningWeight - 1),
              storage.getSessionCount());
      loadIntegral = loadIntegral.addScaled(rates, seconds);
    }
    updateSeconds = nowSeconds;
  }

  /** An unexpected time is either new load or a wrong estimate of work. A probe tells which. */
  private void addSample(double nowSeconds, Sample sample) {
    double deviation = computeDeviation(sample);
    // Probes have followed the load during a long stage, and its query may be repeated at once.
    if (Math.abs(computeLogRatio(sample)) > OUTLIER_DEVIATION_COUNT * deviation
        && sample.loadIntegral().seconds() < MAX_DEFERRAL_SECONDS) {
      prober.requestGapProbe();
      deferredSamples.add(sample);
    } else {
      learnSample(nowSeconds, sample);
    }
  }

  private void learnSample(double nowSeconds, Sample sample) {
    if (Double.isInfinite(sample.work().logDeviation())) {
      return;
    }
    if (sample.expectedSeconds() > 3 * TIMING_NOISE_SECONDS
        && computeDeviation(sample) < MAX_LOAD_SAMPLE_DEVIATION) {
      recordResidual(nowSeconds, sample);
    }
    if (sample.storageFraction() > 0) {
      double slowdown = Math.min(sample.computeSlowdown(), sample.maxExternalSlowdown());
      // More than the device could have taken is an error of the plan's page counts.
      double waitSeconds =
          Math.min(
              computeServerSeconds(sample.progress()) / slowdown * sample.storageFraction(),
              storage.computeMaxWaitSeconds(sample.work().expected()));
      // Beside other reads, the error is more likely that of the assumed contention.
      double contention = Math.max(1 + sample.loadIntegral().computeOtherStageCount(), slowdown);
      storage.recordWait(sample.work().expected(), waitSeconds, 1 / (contention * contention));
    }
  }

  /** Attributes a stage's unexplained time to the resource at which it spent most of its time. */
  private void recordResidual(double nowSeconds, Sample sample) {
    LoadIntegral stage = sample.loadIntegral();
    double logRatio = computeLogRatio(sample);
    double storageShare =
        sample.storageFraction() * stage.computeSlowdown(1) / sample.computeSlowdown();
    if (storageShare > 0.5 && stage.seconds() > 0) {
      storage.recordSlowdown(
          nowSeconds,
          stage.computeSlowdown(1) * (1 + Math.expm1(logRatio) / storageShare),
          stage.computeOtherStageCount() * storage.getState(nowSeconds).typicalFraction(),
          stage.sessionSeconds() / stage.seconds(),
          computeDeviation(sample) / storageShare);
    } else {
      load.recordResidual(nowSeconds, logRatio, computeDeviation(sample));
    }
  }

  private static double computeServerSeconds(StageProgress progress) {
    StageProgress.ScanProgress scan = progress.scan();
    return scan != null
        ? scan.busySeconds()
        : Math.max(0, progress.executionSeconds() - progress.networkSeconds());
  }

  private static double computeLogRatio(Sample sample) {
    return Math.log(
        (computeServerSeconds(sample.progress()) / sample.computeSlowdown() + TIMING_NOISE_SECONDS)
            / (sample.expectedSeconds() + TIMING_NOISE_SECONDS));
  }

  /** A stage whose row count was unexpected says little about load. */
  private static double computeDeviation(Sample sample) {
    WorkEstimate.Work expected = sample.work().expected();
    double rowLogRatio =
        Math.log(((double) sample.progress().rowCount() + 10) / (expected.rowCount() + 10));
    double workDeviation =
        (1 - sample.storageFraction()) * sample.work().logDeviation()
            + sample.storageFraction() * MISS_LOG_DEVIATION;
    return 0.1
        + Math.hypot(workDeviation, rowLogRatio)
        + TIMING_NOISE_SECONDS / (sample.expectedSeconds() + TIMING_NOISE_SECONDS);
  }
}
