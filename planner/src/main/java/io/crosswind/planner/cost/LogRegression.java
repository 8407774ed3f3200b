package io.crosswind.planner.cost;

/**
 * An exponentially weighted linear regression of {@code y = log(actual / prior)} on {@code x =
 * log(prior)}. The slope lets a correction depend on selectivity: statistics that exaggerate the
 * difference between rare and common constants get a negative slope.
 *
 * @param weight the effective number of samples
 * @param drift the mean residual of the last few samples, which follows a change, such as data
 *     leaving the cache, long before the regression does
 */
public record LogRegression(
    float weight,
    float meanX,
    float meanY,
    float varianceX,
    float covariance,
    float varianceY,
    float drift) {
  static final LogRegression EMPTY = new LogRegression(0, 0, 0, 0, 0, 0, 0);

  private static final double MAX_WEIGHT = 24;
  private static final double MIN_SAMPLE_WEIGHT = 1e-6;

  /** The weight of the assumption that the prior is right. One sample almost replaces it. */
  private static final double PRIOR_WEIGHT = 0.15;

  /** The sum of squares of {@code x} at which the slope is shrunk by half. */
  private static final double SLOPE_RIDGE = 1;

  private static final double DRIFT_GAIN = 0.2;

  /** The drift, in standard deviations of a sample, of which half is taken for noise. */
  private static final double DRIFT_NOISE = 0.3;

  private static final double PRIOR_DEVIATION = 0.7;
  private static final double MAX_RESIDUAL_DEVIATION_COUNT = 2;

  /** Returns the expected {@code y}. The slope is not extrapolated beyond the observed range. */
  double predictLogRatio(double x) {
    double noise = DRIFT_NOISE * computeDeviation();
    return predictWithoutDrift(x) + drift * drift * drift / (drift * drift + noise * noise + 1e-12);
  }

  private double predictWithoutDrift(double x) {
    double maxDistance = 2 * Math.sqrt(varianceX);
    return meanY * weight / (weight + PRIOR_WEIGHT)
        + computeSlope() * Math.clamp(x - meanX, -maxDistance, maxDistance);
  }

  /** Returns the standard deviation of the next sample around {@link #predictLogRatio}. */
  double computeDeviation() {
    double residualVariance = Math.max(0, varianceY - computeSlope() * covariance);
    return Math.sqrt(
        (PRIOR_DEVIATION * PRIOR_DEVIATION + weight * weight * residualVariance)
            / (1 + weight * weight));
  }

  /**
   * Returns this regression with one more sample. Outliers are clipped, as in a Huber estimator. A
   * sample that is not finite is ignored.
   */
  LogRegression addSample(double x, double y, double sampleWeight) {
    if (!Double.isFinite(x + y + sampleWeight) || sampleWeight < MIN_SAMPLE_WEIGHT) {
      return this;
    }
    double clippedY = y;
    double newDrift = drift;
    if (weight >= 2 && Math.abs(x - meanX) <= 2 * Math.sqrt(varianceX) + 0.1) {
      double expectedY = predictLogRatio(x);
      double maxResidual = MAX_RESIDUAL_DEVIATION_COUNT * computeDeviation() + 0.1;
      clippedY = Math.clamp(y, expectedY - maxResidual, expectedY + maxResidual);
      newDrift += DRIFT_GAIN * sampleWeight * (clippedY - predictWithoutDrift(x) - drift);
    }
    double newWeight = Math.min(MAX_WEIGHT, weight + sampleWeight);
    double gain = sampleWeight / newWeight;
    double deltaX = x - meanX;
    double deltaY = clippedY - meanY;
    return new LogRegression(
        (float) newWeight,
        (float) (meanX + gain * deltaX),
        (float) (meanY + gain * deltaY),
        (float) ((1 - gain) * (varianceX + gain * deltaX * deltaX)),
        (float) ((1 - gain) * (covariance + gain * deltaX * deltaY)),
        (float) ((1 - gain) * (varianceY + gain * deltaY * deltaY)),
        (float) ((1 - gain) * newDrift));
  }

  boolean isValid() {
    return Float.isFinite(weight + meanX + meanY + varianceX + covariance + varianceY + drift)
        && weight >= 0
        && varianceX >= 0;
  }

  private double computeSlope() {
    return Math.clamp(weight * covariance / (weight * varianceX + SLOPE_RIDGE), -1, 1);
  }
}
