package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.StorageState;
import io.crosswind.planner.cost.WorkModel;

/**
 * Estimates the load of one server's storage, which a read-only role cannot probe.
 *
 * <p>Beside {@code n} of our stages in I/O wait and {@code u} busy sessions that CPU contention
 * does not account for, I/O is {@code 1 + a * n + b * u + r} times slower. Finished stages fit
 * {@code a}, {@code b} and {@code r} by normalized least mean squares. The census measures {@code
 * u} twice a second, so a step or a recovery shows without a stage. {@code r} is load from outside
 * PostgreSQL.
 */
final class StorageEstimator {
  private static final double STAGE_COEFFICIENT_VARIANCE = 0.04;
  private static final double SESSION_COEFFICIENT_VARIANCE = 0.1;
  private static final double RESIDUAL_VARIANCE = 0.1;
  private static final double MAX_COEFFICIENT = 3;
  private static final double MAX_RESIDUAL = 16;

  /** Smaller residuals are more likely errors of the work model than contention. */
  private static final double MIN_RESIDUAL = 0.6;

  private static final double RESIDUAL_HALF_LIFE_SECONDS = 15;
  private static final double MAX_WAIT_WEIGHT = 100;

  /** Sessions that stay busy for this long, such as open transactions, stop counting as load. */
  private static final double BASELINE_SECONDS = 1200;

  private WorkModel.WaitSample wait = WorkModel.WaitSample.NONE;
  private double slowdownPerStage = 0.7;
  private double slowdownPerSession = 0.7;
  private double residual;
  private double residualSeconds;
  private double sessionCount;
  private double baselineSessionCount = Double.POSITIVE_INFINITY;
  private double censusSeconds;
  private double settledSlowdown = 1;
  private long changeCount;

  /** Records the busy sessions of other clients that are not known to be using a core. */
  void recordSessionCount(double nowSeconds, double count) {
    double gain = Math.min(1, (nowSeconds - censusSeconds) / BASELINE_SECONDS);
    baselineSessionCount =
        count <= baselineSessionCount
            ? count
            : baselineSessionCount + gain * (count - baselineSessionCount);
    censusSeconds = nowSeconds;
    sessionCount += 0.6 * (count - baselineSessionCount - sessionCount);
    detectChange(nowSeconds);
  }

  void recordWait(WorkModel.WaitSample sample) {
    wait = wait.addSample(sample, MAX_WAIT_WEIGHT);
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
    residual = decayResidual(nowSeconds);
    residualSeconds = nowSeconds;
    double predicted =
        1 + slowdownPerStage * otherStageCount + slowdownPerSession * meanSessionCount + residual;
    double step =
        (Math.clamp(slowdown, predicted / 4, predicted * 4) - predicted)
            / (STAGE_COEFFICIENT_VARIANCE * otherStageCount * otherStageCount
                + SESSION_COEFFICIENT_VARIANCE * meanSessionCount * meanSessionCount
                + RESIDUAL_VARIANCE
                + Math.pow(logDeviation * predicted, 2));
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
    residual = Math.clamp(residual + step * RESIDUAL_VARIANCE, 0, MAX_RESIDUAL);
    detectChange(nowSeconds);
  }

  StorageState getState(double nowSeconds) {
    double fraction = wait.estimateDeviceFraction();
    if (fraction == 0) {
      return StorageState.CACHED;
    }
    double currentResidual = decayResidual(nowSeconds);
    return new StorageState(
        fraction,
        1
            + slowdownPerSession * sessionCount
            + (currentResidual < MIN_RESIDUAL ? 0 : currentResidual),
        slowdownPerStage);
  }

  double getSessionCount() {
    return sessionCount;
  }

  long getChangeCount() {
    return changeCount;
  }

  private void detectChange(double nowSeconds) {
    double slowdown = getState(nowSeconds).slowdown();
    if (Math.abs(Math.log(slowdown / settledSlowdown)) > Math.log(1.8)) {
      settledSlowdown = slowdown;
      changeCount++;
    }
  }

  private double decayResidual(double nowSeconds) {
    return residual == 0
        ? 0
        : residual
            * Math.pow(0.5, Math.max(0, nowSeconds - residualSeconds) / RESIDUAL_HALF_LIFE_SECONDS);
  }
}
