package io.crosswind.planner.estimation;

/**
 * Tracks the logarithm of a value that drifts slowly and sometimes steps: a Kalman filter for a
 * random walk, which restarts when a two-sided CUSUM of its standardized innovations crosses a
 * threshold.
 */
final class StepFilter {
  /** Innovations within this many deviations do not accumulate. */
  private static final double CUSUM_SLACK = 0.75;

  private static final double CUSUM_THRESHOLD = 3.5;
  private static final double SUSPICION_THRESHOLD = 1.5;
  private static final double MAX_VARIANCE = 1;

  /** Bounds what one outlier does to the mean before a step is confirmed. */
  private static final double MAX_UPDATE_DEVIATION_COUNT = 2.5;

  private final double variancePerSecond;
  private double mean;
  private double variance = MAX_VARIANCE;
  private double updateSeconds = Double.NEGATIVE_INFINITY;
  private double cusum;
  private double suspectSum;
  private double suspectPrecision;

  StepFilter(double initialMean, double variancePerSecond) {
    mean = initialMean;
    this.variancePerSecond = variancePerSecond;
  }

  /**
   * Adds a sample with standard deviation {@code deviation} and returns whether it confirms a step.
   *
   * @param isConclusive whether this sample alone may confirm a step; otherwise two are needed
   */
  boolean addSample(double nowSeconds, double sample, double deviation, boolean isConclusive) {
    double sampleVariance = deviation * deviation;
    if (!hasSample()) {
      reset(nowSeconds, sample, sampleVariance);
      return false;
    }
    double priorVariance = getVariance(nowSeconds);
    double innovationDeviation = Math.sqrt(priorVariance + sampleVariance);
    double score = (sample - mean) / innovationDeviation;
    double evidence = Math.min(Math.abs(score), isConclusive ? 10 : CUSUM_THRESHOLD);
    // The sign of cusum is the direction of the suspected step.
    if (cusum * score <= 0 && evidence > Math.abs(cusum)) {
      clearSuspicion();
    }
    double direction = Math.signum(cusum == 0 ? score : cusum);
    double strength = Math.abs(cusum) + direction * Math.copySign(evidence, score) - CUSUM_SLACK;
    if (strength <= 0 || (direction * score < CUSUM_SLACK && Math.abs(cusum) > 2)) {
      clearSuspicion();
    } else {
      cusum = direction * strength;
      // The step may have happened during the earlier samples, so the latest counts most.
      suspectSum = suspectSum / 2 + sample / sampleVariance;
      suspectPrecision = suspectPrecision / 2 + 1 / sampleVariance;
    }
    if (strength > CUSUM_THRESHOLD && suspectPrecision > 0) {
      reset(nowSeconds, suspectSum / suspectPrecision, sampleVariance);
      return true;
    }
    double gain = priorVariance / (priorVariance + sampleVariance);
    if (isConclusive || Math.abs(score) <= MAX_UPDATE_DEVIATION_COUNT) {
      mean += gain * (sample - mean);
      variance = (1 - gain) * priorVariance;
      updateSeconds = nowSeconds;
    }
    return false;
  }

  void reset(double nowSeconds, double newMean, double newVariance) {
    mean = newMean;
    variance = newVariance;
    updateSeconds = nowSeconds;
    clearSuspicion();
  }

  boolean hasSample() {
    return updateSeconds != Double.NEGATIVE_INFINITY;
  }

  /** Returns whether the last samples suggest a step that one more could confirm. */
  boolean isStepSuspected() {
    return Math.abs(cusum) > SUSPICION_THRESHOLD;
  }

  double getMean() {
    return mean;
  }

  double getVariance(double nowSeconds) {
    return Math.min(MAX_VARIANCE, variance + variancePerSecond * (nowSeconds - updateSeconds));
  }

  private void clearSuspicion() {
    cusum = 0;
    suspectSum = 0;
    suspectPrecision = 0;
  }
}
