package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.estimation.Report.ServerReport;
import io.crosswind.server.scheduling.DrainRate;

/**
 * Makes the predicted wait behind a queue match the rate at which the queue drains. A load model
 * that is 20% off would otherwise misjudge a queue of 5 s by a whole second.
 */
final class DrainCalibration {
  private static final double MAX_CORRECTION_FACTOR = 8;

  private DrainCalibration() {}

  static ServerReport calibrateReport(ServerReport report, DrainRate rate) {
    LoadState load = report.load();
    double factor = computeBacklogFactor(load, rate.slowdown());
    var backlog =
        new Backlog(
            load.backlog().groups().stream()
                .map(group -> scaleGroup(group, factor, rate.statementSeconds()))
                .toList());
    double idleSeconds = load.backlog().sumIdleSeconds();
    return new ServerReport(
        report.server(),
        load.withBacklog(backlog),
        report.path(),
        report.isLagging(),
        report.slowdown(),
        report.runningCount(),
        report.queuedCount(),
        report.ageSeconds(),
        idleSeconds == 0 ? 1 : (float) (backlog.sumIdleSeconds() / idleSeconds),
        report.hasSerialSnapshots(),
        report.bandwidthAgeSeconds());
  }

  /**
   * Short statements run first, and a fixed overhead makes them slow. For a longer statement than
   * those measured, their excess therefore counts as that overhead, and not as a factor.
   */
  private static Backlog.Group scaleGroup(
      Backlog.Group group, double factor, double measuredSeconds) {
    double excess =
        (factor - 1)
            * (factor > 1 && group.idleSeconds() > measuredSeconds
                ? measuredSeconds / group.idleSeconds()
                : 1);
    return new Backlog.Group(group.stageCount() * (1 + excess), group.idleSeconds());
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
