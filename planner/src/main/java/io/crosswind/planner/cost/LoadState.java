package io.crosswind.planner.cost;

import static java.util.Comparator.comparingDouble;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The load of a source server or a node, as a processor-sharing queue: {@code n} runnable processes
 * on {@code coreCount} cores each take {@code max(1, n / coreCount)} times their idle time.
 *
 * @param backgroundProcessCount the runnable processes that are not Crosswind's stages
 * @param workFactor the slowdown that CPU contention does not explain, such as slow cores
 * @param slotCount how many stages may run at once
 * @param logDeviation the standard deviation of the logarithm of the slowdown
 */
public record LoadState(
    double coreCount,
    double backgroundProcessCount,
    double workFactor,
    int slotCount,
    Backlog backlog,
    double logDeviation,
    StorageState storage,
    LoadForecast forecast) {
  private static final double MIN_SATURATED_SECONDS = 0.2;

  /** Creates the state of a site with cached data and constant load. */
  public LoadState(
      double coreCount,
      double backgroundProcessCount,
      double workFactor,
      int slotCount,
      Backlog backlog,
      double logDeviation) {
    this(
        coreCount,
        backgroundProcessCount,
        workFactor,
        slotCount,
        backlog,
        logDeviation,
        StorageState.CACHED,
        LoadForecast.CONSTANT);
  }

  /** Returns a site without backlog on which one stage takes {@code slowdown} times as long. */
  public static LoadState of(double coreCount, int slotCount, double slowdown) {
    double backgroundProcessCount = slowdown > 1 ? slowdown * coreCount - 1 : 0;
    return new LoadState(coreCount, backgroundProcessCount, 1, slotCount, Backlog.EMPTY, 0.1);
  }

  public LoadState withBacklog(Backlog newBacklog) {
    return new LoadState(
        coreCount,
        backgroundProcessCount,
        workFactor,
        slotCount,
        newBacklog,
        logDeviation,
        storage,
        forecast);
  }

  public LoadState withStorageAndForecast(StorageState newStorage, LoadForecast newForecast) {
    return new LoadState(
        coreCount,
        backgroundProcessCount,
        workFactor,
        slotCount,
        backlog,
        logDeviation,
        newStorage,
        newForecast);
  }

  /** Returns the elapsed seconds per idle second of each of {@code stageCount} ready stages. */
  public double computeSlowdown(double stageCount) {
    return computeSlowdown(stageCount, storage.typicalFraction());
  }

  /** Returns the slowdown of one that spends {@code storageFraction} of its idle time on I/O. */
  public double computeSlowdown(double stageCount, double storageFraction) {
    double otherCount = Math.clamp(stageCount, 1, slotCount) - 1;
    // Chunks give way to other statements, except for the last one.
    double chunkCount =
        Math.min(
            storage.disk().scans().runningChunkCount(),
            Math.max(1, storage.disk().scans().maxChunkCount() - otherCount - 1));
    double processCount =
        backgroundProcessCount + chunkCount + 1 + otherCount * (1 - storage.typicalFraction());
    return Math.max(1, stageCount / (otherCount + 1))
        * ((1 - storageFraction) * Math.max(1, processCount / coreCount) * workFactor
            + storageFraction * storage.computeSlowdown(otherCount));
  }

  /** Like {@link #computeSlowdown(double)}, once the current load has ended. */
  public double computeLaterSlowdown(double stageCount) {
    return computeSlowdown(stageCount)
        + Math.max(1, stageCount / slotCount) * (forecast.laterSlowdown() - computeSlowdown(1));
  }

  /** See {@link DiskState#findScheduledScan}. */
  public Optional<PageReads> findScheduledScan(WorkEstimate.Work work) {
    return storage.disk().findScheduledScan(work);
  }

  /**
   * Returns how long other scans would delay the first {@code startSeconds} of a scheduled scan.
   */
  public double predictScanDelaySeconds(WorkEstimate.Work work, double startSeconds) {
    return findScheduledScan(work)
        .map(scan -> ScanCost.estimate(this, work, scan).predictDelaySeconds(startSeconds))
        .orElse(0.0);
  }

  LoadState withoutScans() {
    return storage.disk().scans().runningChunkCount() == 0 ? this : withScans(DiskState.Scans.NONE);
  }

  /**
   * Removes the scan of {@code table} whose remaining CPU time is closest to {@code cpuSeconds}.
   */
  public LoadState removeScan(TableName table, double cpuSeconds) {
    DiskState.Scans scans = storage.disk().scans();
    List<DiskState.RunningScan> others = new ArrayList<>(scans.running());
    others.stream()
        .filter(scan -> scan.table().equals(table))
        .min(comparingDouble(scan -> Math.abs(scan.cpuSeconds() - cpuSeconds)))
        .ifPresent(others::remove);
    return withScans(
        new DiskState.Scans(
            others,
            scans.slowdown(),
            scans.maxChunkCount(),
            others.isEmpty() ? 0 : scans.runningChunkCount()));
  }

  /** Adds the scheduled scans among {@code works}, which the schedule does not list yet. */
  public LoadState addScans(List<WorkEstimate.Work> works) {
    DiskState disk = storage.disk();
    List<DiskState.RunningScan> all = new ArrayList<>(disk.scans().running());
    for (WorkEstimate.Work work : works) {
      findScheduledScan(work)
          .ifPresent(scan ->
              all.add(
                  new DiskState.RunningScan(
                      scan.table(),
                      (float) disk.predictReadSeconds(scan),
                      (float) work.cpuSeconds())));
    }
    return all.size() == disk.scans().running().size()
        ? this
        : withScans(
            new DiskState.Scans(
                all,
                disk.scans().slowdown(),
                disk.scans().maxChunkCount(),
                disk.scans().runningChunkCount()));
  }

  /** Returns whether statements wait for slots, for longer than a report takes to arrive. */
  public boolean isSaturated() {
    return backlog.countStages() > slotCount && predictDrainSeconds() > MIN_SATURATED_SECONDS;
  }

  private LoadState withScans(DiskState.Scans scans) {
    return withStorageAndForecast(
        new StorageState(
            storage.typicalFraction(),
            storage.slowdown(),
            storage.slowdownPerStage(),
            storage.disk().withScans(scans)),
        forecast);
  }

  /** Returns the time of {@code work} on the idle site, without the reading of a chunked scan. */
  public double computeIdleSeconds(WorkEstimate.Work work) {
    return work.cpuSeconds() + storage.disk().predictWaitSeconds(work);
  }

  /**
   * Returns the time for which {@code work} takes a slot at once: for a chunked scan, a chunk's.
   */
  public double computeSlotSeconds(WorkEstimate.Work work) {
    return findScheduledScan(work).isPresent()
        ? Math.min(Operation.Chunking.CHUNK_SECONDS, work.cpuSeconds())
        : computeIdleSeconds(work);
  }

  /**
   * Returns the idle seconds of a typical stage that takes as long as {@code work}, which is not
   * chunked.
   */
  double computeTypicalSeconds(WorkEstimate.Work work) {
    double idleSeconds = computeIdleSeconds(work);
    if (idleSeconds == work.cpuSeconds() && storage.typicalFraction() == 0) {
      return idleSeconds;
    }
    double stageCount = 1 + backlog.countStages();
    double storageFraction = 1 - work.cpuSeconds() / Math.max(idleSeconds, Double.MIN_NORMAL);
    return idleSeconds * computeSlowdown(stageCount, storageFraction) / computeSlowdown(stageCount);
  }

  /** Returns the time of a stage that is ready now and shares the site with all other work. */
  public double predictSeconds(WorkEstimate.Work work) {
    return findScheduledScan(work)
        .map(scan -> ScanCost.estimate(this, work, scan).predictSeconds())
        .orElseGet(() -> predictSeconds(computeTypicalSeconds(work)));
  }

  /** Returns the time of a typical stage that is ready now and shares the site with the backlog. */
  public double predictSeconds(double idleSeconds) {
    double sharingStageCount = 1;
    for (Backlog.Group group : backlog.groups()) {
      sharingStageCount +=
          group.stageCount() * Math.min(1, group.idleSeconds() / Math.max(idleSeconds, 1e-6));
    }
    return idleSeconds * computeSlowdown(sharingStageCount);
  }

  /** Returns the time in which the site would finish its backlog if nothing else arrived. */
  public double predictDrainSeconds() {
    double stageCount = backlog.countStages();
    return stageCount == 0
        ? 0
        : backlog.sumIdleSeconds() / stageCount * computeSlowdown(stageCount);
  }
}
