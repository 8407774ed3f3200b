package io.crosswind.planner.cost;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.ArrayList;
import java.util.List;

/**
 * The time of a chunked scan. Reading and computing overlap, so it takes as long as the slower of
 * the two. It shares the device with the scans of other tables, and the cores with all scans.
 *
 * @param readSeconds the elapsed time of its reading if no other table were scanned
 * @param cpuSeconds the elapsed time of its chunks if no other scan ran
 * @param competingReadSeconds what is left of the other tables' scans, in the same unit
 * @param competingCpuSeconds what is left of the other scans, in the same unit
 */
record ScanCost(
    double readSeconds,
    double cpuSeconds,
    List<Double> competingReadSeconds,
    List<Double> competingCpuSeconds) {
  /** {@code load} does not list this scan. */
  static ScanCost estimate(LoadState load, WorkEstimate.Work work, PageReads scan) {

    DiskState disk = load.storage().disk();
    DiskState.Scans scans = disk.scans();
    double readSlowdown =
        scans.runningChunkCount() == 0
            ? Math.max(scans.slowdown(), load.storage().slowdown())
            : scans.slowdown();
    double idleSeconds = load.computeIdleSeconds(work);
    double chunkCount =
        Math.clamp(idleSeconds / Operation.Chunking.MIN_CHUNK_SECONDS, 1, scans.maxChunkCount());
    double cpuSlowdown =
        load.withoutScans().computeSlowdown(Math.min(chunkCount, load.slotCount()), 0) / chunkCount;
    // The other statements get half of the cores until their backlog has drained.
    double allScanSeconds =
        idleSeconds + scans.running().stream().mapToDouble(DiskState.RunningScan::cpuSeconds).sum();
    cpuSlowdown *=
        1
            + Math.min(
                1,
                load.backlog().sumIdleSeconds()
                    * (1 - load.storage().typicalFraction())
                    / Math.max(allScanSeconds, 1e-6));
    List<Double> competingCpuSeconds = new ArrayList<>();
    for (DiskState.RunningScan other : scans.running()) {
      competingCpuSeconds.add(other.cpuSeconds() * cpuSlowdown);
    }
    double cpuSeconds = idleSeconds * cpuSlowdown;

    return new ScanCost(
        forecastReadSeconds(load, disk.predictReadSeconds(scan), readSlowdown),
        cpuSeconds,
        disk.listCompetingReadSeconds(scan.table()).stream()
            .map(seconds -> seconds * readSlowdown)
            .toList(),
        competingCpuSeconds);
  }

  /**
   * The load of other clients lasts as the site's forecast says, and then returns to its average.
   */
  private static double forecastReadSeconds(LoadState load, double idleSeconds, double slowdown) {
    LoadForecast forecast = load.forecast();
    if (idleSeconds * slowdown <= forecast.persistenceSeconds()) {
      return idleSeconds * slowdown;
    }
    double laterSlowdown =
        Math.max(1, slowdown / load.storage().slowdown())
            * (1 + load.storage().typicalFraction() * Math.max(0, forecast.laterSlowdown() - 1));
    return forecast.persistenceSeconds()
        + (idleSeconds - forecast.persistenceSeconds() / slowdown) * laterSlowdown;
  }

  /**
   * Returns the time that a long statement would gain by scanning a table outside the schedule. It
   * takes that time from the running scans and from the sessions that they yield to.
   */
  static double predictBypassSeconds(LoadState load, WorkEstimate.Work work) {
    if (load.computeIdleSeconds(work) <= Operation.Chunking.CHUNK_SECONDS) {
      return 0;
    }
    double scheduledSeconds = 0;
    for (PageReads reads : work.pageReads()) {
      if (reads.access() == PageReads.Access.SCAN
          && reads.tablePageCount() >= DiskState.MIN_UNCACHED_PAGE_COUNT) {
        scheduledSeconds =
            Math.max(
                scheduledSeconds,
                estimate(load, work.withPageReads(List.of()), reads).predictSeconds());
      }
    }
    return scheduledSeconds == 0 ? 0 : Math.max(0, scheduledSeconds - load.predictSeconds(work));
  }

  double predictSeconds() {
    return Math.max(
        shareResource(readSeconds, competingReadSeconds),
        shareResource(cpuSeconds, competingCpuSeconds));
  }

  /** Returns what the other scans add to the part that would take {@code startSeconds} alone. */
  double predictDelaySeconds(double startSeconds) {
    double aloneSeconds = Math.max(readSeconds, cpuSeconds);
    double fraction = Math.min(1, startSeconds / aloneSeconds);
    return new ScanCost(
                fraction * readSeconds,
                fraction * cpuSeconds,
                competingReadSeconds,
                competingCpuSeconds)
            .predictSeconds()
        - fraction * aloneSeconds;
  }

  private static double shareResource(double seconds, List<Double> competingSeconds) {
    return seconds + competingSeconds.stream().mapToDouble(other -> Math.min(seconds, other)).sum();
  }
}
