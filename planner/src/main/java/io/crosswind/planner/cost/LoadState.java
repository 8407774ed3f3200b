package io.crosswind.planner.cost;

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

  public LoadState withLogDeviation(double newLogDeviation) {
    return new LoadState(
        coreCount,
        backgroundProcessCount,
        workFactor,
        slotCount,
        backlog,
        newLogDeviation,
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
    double processCount = backgroundProcessCount + 1 + otherCount * (1 - storage.typicalFraction());
    return Math.max(1, stageCount / (otherCount + 1))
        * ((1 - storageFraction) * Math.max(1, processCount / coreCount) * workFactor
            + storageFraction * storage.computeSlowdown(otherCount));
  }

  /** Like {@link #computeSlowdown(double)}, once the current load has ended. */
  public double computeLaterSlowdown(double stageCount) {
    return computeSlowdown(stageCount)
        + Math.max(1, stageCount / slotCount) * (forecast.laterSlowdown() - computeSlowdown(1));
  }

  /** Returns the time of a stage that is ready now and shares the site with the backlog. */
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
