package io.crosswind.planner.cost;

/**
 * The load of a source server or a node, as a processor-sharing queue: {@code n} runnable processes
 * on {@code coreCount} cores each take {@code max(1, n / coreCount)} times their idle time.
 *
 * @param backgroundProcessCount the runnable processes that are not Crosswind's stages
 * @param workFactor the slowdown that CPU contention does not explain, such as I/O or slow cores
 * @param slotCount how many stages may run at once
 * @param logDeviation the standard deviation of the logarithm of the slowdown
 */
public record LoadState(
    double coreCount,
    double backgroundProcessCount,
    double workFactor,
    int slotCount,
    Backlog backlog,
    double logDeviation) {
  /** Returns a site without backlog on which one stage takes {@code slowdown} times as long. */
  public static LoadState of(double coreCount, int slotCount, double slowdown) {
    double backgroundProcessCount = slowdown > 1 ? slowdown * coreCount - 1 : 0;
    return new LoadState(coreCount, backgroundProcessCount, 1, slotCount, Backlog.EMPTY, 0.1);
  }

  public LoadState withBacklog(Backlog newBacklog) {
    return new LoadState(
        coreCount, backgroundProcessCount, workFactor, slotCount, newBacklog, logDeviation);
  }

  /** Returns the elapsed seconds per idle second of each of {@code stageCount} ready stages. */
  public double computeSlowdown(double stageCount) {
    double runningCount = Math.clamp(stageCount, 1, slotCount);
    return Math.max(1, stageCount / runningCount)
        * Math.max(1, (backgroundProcessCount + runningCount) / coreCount)
        * workFactor;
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
