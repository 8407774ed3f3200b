package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.StorageState;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Estimates the load of one server's storage, and how often index reads of each table miss the
 * cache.
 *
 * <p>Beside {@code n} of our stages in I/O wait and {@code u} busy sessions that CPU contention
 * does not account for, I/O is {@code 1 + a * n + b * u + r} times slower. Finished stages fit
 * {@code a}, {@code b} and {@code r} by normalized least mean squares. The activity sample measures
 * {@code u} twice a second, so a step or a recovery shows without a stage. {@code r} is load from
 * outside PostgreSQL.
 */
final class StorageEstimator {
  private static final double STAGE_COEFFICIENT_VARIANCE = 0.04;
  private static final double SESSION_COEFFICIENT_VARIANCE = 0.1;
  private static final double RESIDUAL_VARIANCE = 0.1;
  private static final double MAX_COEFFICIENT = 3;
  private static final double MAX_RESIDUAL = 16;

  /** Smaller residuals are more likely errors of the work model than contention. */
  private static final double MIN_RESIDUAL = 0.6;

  private static final double RESIDUAL_EPISODE_SECONDS = 20;
  private static final double OUTLIER_LIKELIHOOD = 0.02;

  /** The work over which the typical share of I/O is averaged. */
  private static final double MAX_TYPICAL_SECONDS = 10;

  /** The statements over which a table's misses are averaged. */
  private static final double MAX_MISS_SAMPLE_COUNT = 12;

  /** The weight of the assumption of uniform reads, in statements. */
  private static final double PRIOR_MISS_WEIGHT = 0.2;

  private static final double MIN_MISS_FACTOR = 0.01;
  private static final double MAX_MISS_FACTOR = 4;

  /** The error of the measured page rates that a statement may show. */
  private static final double MAX_RATE_ERROR_FACTOR = 1.3;

  private static final int MAX_MISS_KEY_COUNT = 64;

  /** Sessions that stay busy for this long, such as open transactions, stop counting as load. */
  private static final double BASELINE_SECONDS = 1200;

  /** Sums over recent statements on one table of their I/O time and of that for uniform reads. */
  private record MissSample(double actualSeconds, double uniformSeconds, double count) {}

  private record MissKey(TableName table, int readClass) {}

  private final SequencedMap<MissKey, MissSample> missesByKey = new LinkedHashMap<>();

  /** Estimates {@code 1 + r}. */
  private final StateFilter outsideSlowdown =
      new StateFilter(1 / StateFilter.STEP_RATIO, 1, 1 + MAX_RESIDUAL, RESIDUAL_EPISODE_SECONDS);

  private DiskState measuredDisk = DiskState.UNMEASURED;
  private DiskState disk = measuredDisk;
  private double typicalFraction;
  private double typicalSeconds;
  private double slowdownPerStage = 0.7;
  private double slowdownPerSession = 0.7;
  private double sessionCount;
  private double baselineSessionCount = Double.POSITIVE_INFINITY;
  private double activitySampleSeconds;
  private double settledSlowdown = 1;
  private long changeCount;

  /** Records the busy sessions of other clients that are not known to be using a core. */
  void recordSessionCount(double nowSeconds, double count) {
    double gain = Math.min(1, (nowSeconds - activitySampleSeconds) / BASELINE_SECONDS);
    baselineSessionCount =
        count <= baselineSessionCount
            ? count
            : baselineSessionCount + gain * (count - baselineSessionCount);
    activitySampleSeconds = nowSeconds;
    sessionCount += 0.6 * (count - baselineSessionCount - sessionCount);
    detectChange(nowSeconds);
  }

  void setDisk(DiskState newDisk) {
    boolean hasSameCache = newDisk.tables().equals(measuredDisk.tables());
    measuredDisk = newDisk;
    disk = hasSameCache ? newDisk.withTables(disk.tables()) : applyMisses(newDisk);
  }

  private DiskState applyMisses(DiskState newDisk) {
    Map<TableName, DiskState.TableCache> tables = new HashMap<>(newDisk.tables());
    missesByKey.forEach((key, misses) -> {
      DiskState.TableCache cache = tables.getOrDefault(key.table(), newDisk.typicalTable());
      Map<Integer, Float> factors = new HashMap<>(cache.indexMissFactors());
      factors.put(
          key.readClass(),
          (float)
              Math.clamp(
                  misses.actualSeconds() / misses.uniformSeconds(),
                  MIN_MISS_FACTOR,
                  MAX_MISS_FACTOR));
      tables.put(key.table(), new DiskState.TableCache(cache.cachedShare(), factors));
    });
    return newDisk.withTables(tables);
  }

  DiskState getDisk() {
    return disk;
  }

  /** Returns the longest that {@code work} can wait for the idle device. */
  double computeMaxWaitSeconds(WorkEstimate.Work work) {
    return MAX_RATE_ERROR_FACTOR
        * work.pageReads().stream().mapToDouble(disk::predictUncachedSeconds).sum();
  }

  /** Records that a stage has started which spends {@code storageFraction} of its time on I/O. */
  void recordStart(double idleSeconds, double storageFraction) {
    typicalSeconds = Math.min(MAX_TYPICAL_SECONDS, typicalSeconds) + idleSeconds;
    typicalFraction += idleSeconds / typicalSeconds * (storageFraction - typicalFraction);
  }

  /**
   * Divides the idle seconds for which a stage has waited for the device among the tables that it
   * read through an index, in proportion to the prediction. The ratio of sums weighs long
   * statements most, whose times say most about the device.
   */
  void recordWait(WorkEstimate.Work work, double waitSeconds, double weight) {
    double predictedSeconds = disk.predictUnscheduledSeconds(work);
    // The wait lacks the reading that has overlapped the computation.
    double deviceSeconds = waitSeconds + predictedSeconds - disk.predictWaitSeconds(work);
    for (PageReads reads : work.pageReads()) {
      double uniformSeconds = measuredDisk.predictReadSeconds(reads);
      if (reads.access() == PageReads.Access.INDEX && uniformSeconds > 0) {
        var key = new MissKey(reads.table(), DiskState.TableCache.classifyReads(reads));
        MissSample old =
            Objects.requireNonNullElse(
                missesByKey.remove(key),
                new MissSample(
                    PRIOR_MISS_WEIGHT * uniformSeconds,
                    PRIOR_MISS_WEIGHT * uniformSeconds,
                    PRIOR_MISS_WEIGHT));
        double decay = Math.min(1, MAX_MISS_SAMPLE_COUNT / (old.count() + weight));
        missesByKey.put(
            key,
            new MissSample(
                decay
                    * (old.actualSeconds()
                        + weight
                            * deviceSeconds
                            * disk.predictReadSeconds(reads)
                            / predictedSeconds),
                decay * (old.uniformSeconds() + weight * uniformSeconds),
                decay * (old.count() + weight)));
      }
    }
    while (missesByKey.size() > MAX_MISS_KEY_COUNT) {
      missesByKey.pollFirstEntry();
    }
    disk = applyMisses(measuredDisk);
  }

  /**
   * Records the I/O slowdown that a stage saw.
   *
   * @param otherStageCount the mean number of our other stages in I/O wait meanwhile
   * @param meanSessionCount the mean of {@link #getSessionCount} meanwhile
   * @param logDeviation the standard deviation of the logarithm of {@code slowdown}
   */
  void recordSlowdown(
      double nowSeconds,
      double slowdown,
      double otherStageCount,
      double meanSessionCount,
      double logDeviation) {
    double residual = getResidual(nowSeconds);
    double predicted =
        1 + slowdownPerStage * otherStageCount + slowdownPerSession * meanSessionCount + residual;
    double error = Math.clamp(slowdown, predicted / 4, predicted * 4) - predicted;
    double otherVariance =
        STAGE_COEFFICIENT_VARIANCE * otherStageCount * otherStageCount
            + SESSION_COEFFICIENT_VARIANCE * meanSessionCount * meanSessionCount
            + Math.pow(logDeviation * predicted, 2);
    double step = error / (otherVariance + RESIDUAL_VARIANCE);
    slowdownPerStage =
        Math.clamp(
            slowdownPerStage + step * STAGE_COEFFICIENT_VARIANCE * otherStageCount,
            0,
            MAX_COEFFICIENT);
    slowdownPerSession =
        Math.clamp(
            slowdownPerSession + step * SESSION_COEFFICIENT_VARIANCE * meanSessionCount,
            0,
            MAX_COEFFICIENT);
    outsideSlowdown.addSample(
        nowSeconds,
        Math.clamp(1 + residual + error, 1, 1 + MAX_RESIDUAL),
        Math.sqrt(otherVariance) / (1 + residual),
        OUTLIER_LIKELIHOOD);
    detectChange(nowSeconds);
  }

  StorageState getState(double nowSeconds) {
    double currentResidual = getResidual(nowSeconds);
    return new StorageState(
        typicalFraction,
        1
            + slowdownPerSession * sessionCount
            + (currentResidual < MIN_RESIDUAL ? 0 : currentResidual),
        slowdownPerStage,
        disk);
  }

  double getSessionCount() {
    return sessionCount;
  }

  long getChangeCount() {
    return changeCount;
  }

  private void detectChange(double nowSeconds) {
    double slowdown = typicalFraction == 0 ? 1 : getState(nowSeconds).slowdown();
    if (Math.abs(Math.log(slowdown / settledSlowdown)) > Math.log(1.8)) {
      settledSlowdown = slowdown;
      changeCount++;
    }
  }

  private double getResidual(double nowSeconds) {
    return Math.max(0, outsideSlowdown.getValue(nowSeconds) - 1);
  }
}
