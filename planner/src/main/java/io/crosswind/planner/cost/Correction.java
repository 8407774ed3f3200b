package io.crosswind.planner.cost;

/**
 * What is known of the logarithm of a quantity's actual value over its value from statistics: an
 * exponentially weighted mean and variance. An outlier is clipped, as in a Huber estimator. A run
 * of them on one side is a change point.
 *
 * @param isPlanSpecific whether only the plans with one chain of operators measure it
 * @param sampleCount the number of samples ever taken; of two copies, the higher count is newer
 * @param weight the effective number of samples
 * @param outlierCount the length of the current run of outliers
 * @param outlier its smallest residual
 */
public record Correction(
    long key,
    boolean isPlanSpecific,
    int sampleCount,
    float weight,
    float mean,
    float variance,
    int outlierCount,
    float outlier) {
  private static final double MAX_WEIGHT = 16;
  private static final double OUTLIER_DEVIATION_COUNT = 2;

  /** No quantity repeats more exactly than this. */
  private static final double MIN_DEVIATION = 0.05;

  static Correction createEmpty(long key, boolean isPlanSpecific) {
    return new Correction(key, isPlanSpecific, 0, 0, 0, 0, 0, 0);
  }

  /** Returns the standard deviation of the next sample around {@link #mean}. */
  double computeDeviation(double priorDeviation) {
    double squaredWeight = (double) weight * weight;
    return Math.max(
        MIN_DEVIATION,
        Math.sqrt(
            (priorDeviation * priorDeviation + squaredWeight * variance) / (1 + squaredWeight)));
  }

  /** {@code sampleWeight} is in (0, 1]. */
  Correction addSample(double logRatio, double sampleWeight, double priorDeviation) {
    double residual = logRatio - mean;
    double maxResidual = OUTLIER_DEVIATION_COUNT * computeDeviation(priorDeviation);
    boolean continuesRun = residual * outlier > 0;
    int runLength = Math.abs(residual) <= maxResidual ? 0 : continuesRun ? outlierCount + 1 : 1;
    double step = continuesRun && Math.abs(outlier) < Math.abs(residual) ? outlier : residual;
    // The more samples a mean has, the more likely is a run a passing load that no probe has seen.
    if (runLength > 1 && runLength * runLength >= weight) {
      return new Correction(
          key, isPlanSpecific, sampleCount + 1, 1, (float) (mean + step), variance, 0, 0);
    }

    double newWeight = Math.min(MAX_WEIGHT, weight + sampleWeight);
    double gain = sampleWeight / newWeight;
    double clipped = Math.clamp(residual, -maxResidual, maxResidual);
    return new Correction(
        key,
        isPlanSpecific,
        sampleCount + 1,
        (float) newWeight,
        (float) (mean + gain * clipped),
        (float) ((1 - gain) * (variance + gain * clipped * clipped)),
        runLength,
        runLength > 0 ? (float) (step - gain * clipped) : 0);
  }

  /** Returns the correction for a value that the next sample is expected to repeat. */
  Correction replaceMean(double logRatio) {
    return new Correction(key, isPlanSpecific, sampleCount + 1, 1, (float) logRatio, 0, 0, 0);
  }

  boolean isValid() {
    return Float.isFinite(weight + mean + variance + outlier) && weight >= 0 && variance >= 0;
  }
}
