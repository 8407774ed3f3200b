package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.estimation.Report.ServerReport;

/**
 * Makes the predicted wait behind a queue match the rate at which the queue drains. A load model
 * that is 20% off would otherwise misjudge a queue of 5 s by a whole second.
 */
final class DrainCalibration {
  private static final double MAX_CORRECTION_FACTOR = 8;

  private DrainCalibration() {}

  static ServerReport calibrateReport(ServerReport report, double drainSlowdown) {
    LoadState load = report.load();
    double factor = computeBacklogFactor(load, drainSlowdown);
    return new ServerReport(
        report.server(),
        load.withBacklog(load.backlog().scaleStageCounts(factor)),
        report.path(),
        report.isLagging(),
        report.slowdown(),
        report.runningCount(),
        report.queuedCount(),
        report.ageSeconds(),
        (float) factor);
  }

  /**
   * Scales the queued part of the backlog, and leaves the time of a running stage as it is.
   *
   * @param drainSlowdown the measured seconds per idle second of queued work, or 0 if unknown
   */
  private static double computeBacklogFactor(LoadState load, double drainSlowdown) {
    double stageCount = load.backlog().countStages();
    int slotCount = load.slotCount();
    if (drainSlowdown == 0 || stageCount <= slotCount) {
      return 1;
    }
    double correction =
        Math.clamp(
            drainSlowdown * load.backlog().sumIdleSeconds() / (load.predictDrainSeconds() + 1e-12),
            1 / MAX_CORRECTION_FACTOR,
            MAX_CORRECTION_FACTOR);
    return (slotCount + (stageCount - slotCount) * correction) / stageCount;
  }
}
