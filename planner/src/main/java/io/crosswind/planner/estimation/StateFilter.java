package io.crosswind.planner.estimation;

import java.util.function.DoubleUnaryOperator;

/**
 * Estimates the time per unit of work of a resource, such as a link's seconds per byte or a
 * server's slowdown. It is a Bayes filter whose distribution is a histogram of the logarithm.
 *
 * <p>The value drifts slowly, and steps at the end of each episode. Most steps return to the
 * baseline, which is the value of the undisturbed resource; most others go above it. So without
 * samples the uncertainty grows and a pessimistic estimate returns to the baseline. A sample may be
 * an outlier, so a step takes as many samples as its prior probability requires.
 */
final class StateFilter {
  /** A move of the median by this ratio is a change point. */
  static final double STEP_RATIO = 1.5;

  private static final double BIN_WIDTH = 0.1;
  private static final double DRIFT_VARIANCE_PER_SECOND = 0.002;

  /** The shares of the steps that end at the baseline, and below it. */
  private static final double BASELINE_SHARE = 0.55;

  private static final double BELOW_BASELINE_SHARE = 0.02;

  /** Keeps every value possible, however soon a sample follows the last one. */
  private static final double MIN_STEP_PROBABILITY = 0.01;

  /** The mean log distance from the baseline of the other steps. */
  private static final double STEP_LOG_SCALE = 2;

  /** The time constant with which a lasting disturbance becomes the baseline. */
  private static final double BASELINE_SECONDS = 600;

  /** Shorter intervals are deferred, so that frequent reads cost nothing. */
  private static final double MIN_AGEING_SECONDS = 0.2;

  /** A longer interval would move more than a bin's probability in one pass. */
  private static final double MAX_AGEING_SECONDS = 2;

  private static final double ONE_DEVIATION_QUANTILE = 0.84;

  /** The likelihood of a sample at the baseline, from which it confirms a guessed one. */
  private static final double CONFIRMING_LIKELIHOOD = 0.5;

  /** A sample refutes a value that explains it this much worse than the median does. */
  private static final double REFUTING_LIKELIHOOD_RATIO = 0.05;

  private final double minLogValue;
  private final double meanEpisodeSeconds;
  private final double[] binValues;
  private final double[] probabilities;
  private final double[] stepProbabilities;
  private double logBaseline;

  /**
   * What steps return to: the baseline, or the samples' value while the baseline is only a guess.
   */
  private double logStepTarget;

  private boolean isBaselineGuessed;
  private double stepLogBaseline = Double.NaN;
  private double median;
  private double logDeviation;
  private double settledValue;
  private double measuredValue;
  private double measurementSeconds = Double.NEGATIVE_INFINITY;
  private double updateSeconds = Double.NaN;
  private double sampleSeconds = Double.NEGATIVE_INFINITY;
  private long changeCount;

  /**
   * The estimate starts at {@code baseline}, and stays from {@code minValue} to {@code maxValue}.
   */
  StateFilter(double minValue, double baseline, double maxValue, double meanEpisodeSeconds) {
    this.meanEpisodeSeconds = meanEpisodeSeconds;
    logBaseline = Math.log(baseline);
    logStepTarget = logBaseline;
    // A bin is centered on the baseline.
    minLogValue = logBaseline - BIN_WIDTH * Math.ceil(Math.log(baseline / minValue) / BIN_WIDTH);
    binValues = new double[1 + (int) Math.ceil((Math.log(maxValue) - minLogValue) / BIN_WIDTH)];
    for (int bin = 0; bin < binValues.length; bin++) {
      binValues[bin] = Math.exp(minLogValue + bin * BIN_WIDTH);
    }
    probabilities = new double[binValues.length];
    stepProbabilities = new double[binValues.length];
    settledValue = baseline;
    mixStep(1);
    summarizeDistribution();
  }

  /**
   * Declares the initial baseline a guess, to which no estimate returns until a sample has
   * confirmed it.
   */
  void markBaselineGuessed() {
    isBaselineGuessed = true;
  }

  /**
   * Returns the likelihood of an error of {@code deviationCount} standard deviations, relative to
   * that of no error. {@code outlierLikelihood} is that of a sample that has another cause.
   */
  static double computeLikelihood(double deviationCount, double outlierLikelihood) {
    return Math.max(outlierLikelihood, Math.exp(-deviationCount * deviationCount / 2));
  }

  /**
   * Adds a direct sample of the value. With an {@code outlierLikelihood} of 0.01 a step takes two
   * samples, and with 0.0001 one.
   */
  void addSample(
      double nowSeconds, double sample, double sampleLogDeviation, double outlierLikelihood) {
    double deviation = Math.max(BIN_WIDTH / 2, sampleLogDeviation);
    addEvidence(
        nowSeconds,
        value -> computeLikelihood(Math.log(sample / value) / deviation, outlierLikelihood));
  }

  /** Adds an observation. {@code likelihood} maps each possible value to a positive number. */
  void addEvidence(double nowSeconds, DoubleUnaryOperator likelihood) {
    ageDistribution(nowSeconds);
    double sum = 0;
    for (int bin = 0; bin < probabilities.length; bin++) {
      probabilities[bin] =
          Math.max(probabilities[bin], MIN_STEP_PROBABILITY * stepProbabilities[bin])
              * likelihood.applyAsDouble(binValues[bin]);
      sum += probabilities[bin];
    }
    for (int bin = 0; bin < probabilities.length; bin++) {
      probabilities[bin] = sum > 0 ? probabilities[bin] / sum : stepProbabilities[bin];
    }
    summarizeDistribution();
    double gain =
        -Math.expm1(-Math.min(meanEpisodeSeconds, nowSeconds - sampleSeconds) / BASELINE_SECONDS);
    double logUpperBound = computeLogQuantile(ONE_DEVIATION_QUANTILE);
    if (logUpperBound < logBaseline) {
      logBaseline = logUpperBound;
    } else if (logDeviation < Math.log(STEP_RATIO)) {
      logBaseline += gain * (Math.log(median) - logBaseline);
    }
    if (isBaselineGuessed && logDeviation < Math.log(STEP_RATIO)) {
      logStepTarget = Math.log(median);
    }
    isBaselineGuessed &=
        logUpperBound > logBaseline + Math.log(STEP_RATIO)
            || likelihood.applyAsDouble(getBaseline()) < CONFIRMING_LIKELIHOOD;
    if (!isBaselineGuessed) {
      logStepTarget = logBaseline;
    }
    if (logDeviation < Math.log(STEP_RATIO)) {
      measuredValue = median;
      measurementSeconds = nowSeconds;
    } else if (measuredValue > median
        && likelihood.applyAsDouble(measuredValue)
            < REFUTING_LIKELIHOOD_RATIO * likelihood.applyAsDouble(median)) {
      measuredValue = median;
      measurementSeconds = Double.NEGATIVE_INFINITY;
    }
    sampleSeconds = nowSeconds;
  }

  /** Records that an episode has just ended with {@code probability}, as another value shows. */
  void addStepHint(double nowSeconds, double probability) {
    ageDistribution(nowSeconds);
    mixStep(probability);
    summarizeDistribution();
  }

  /** Returns the median. */
  double getValue(double nowSeconds) {
    ageDistribution(nowSeconds);
    return median;
  }

  /** Returns the median as of the last sample that settled or refuted a value; 0 before any. */
  double getMeasuredValue() {
    return measuredValue;
  }

  /** Returns the time since samples settled {@link #getMeasuredValue}, or infinity. */
  double getMeasurementAgeSeconds(double nowSeconds) {
    return nowSeconds - measurementSeconds;
  }

  double getLogDeviation(double nowSeconds) {
    ageDistribution(nowSeconds);
    return logDeviation;
  }

  double getBaseline() {
    return Math.exp(logBaseline);
  }

  /** Returns the probability that the value is over {@code ratio} times the estimate. */
  double computeProbabilityAbove(double nowSeconds, double ratio) {
    return 1 - computeProbabilityBelow(nowSeconds, ratio);
  }

  /** Returns the probability that the value is under {@code ratio} times the estimate. */
  double computeProbabilityBelow(double nowSeconds, double ratio) {
    double limit = ratio * getValue(nowSeconds);
    double probability = 0;
    for (int bin = 0; bin < probabilities.length && binValues[bin] < limit; bin++) {
      probability += probabilities[bin];
    }
    return probability;
  }

  /** Returns the probability that the estimate is off by {@code ratio} or more, either way. */
  double computeErrorProbability(double nowSeconds, double ratio) {
    return computeProbabilityBelow(nowSeconds, 1 / ratio)
        + computeProbabilityAbove(nowSeconds, ratio);
  }

  /** Returns the time since the last sample, or infinity. */
  double getAgeSeconds(double nowSeconds) {
    return nowSeconds - sampleSeconds;
  }

  long getChangeCount() {
    return changeCount;
  }

  private void ageDistribution(double nowSeconds) {
    if (Double.isNaN(updateSeconds)) {
      updateSeconds = nowSeconds;
    }
    // After ten episodes the distribution is stationary.
    double remainingSeconds = Math.min(nowSeconds - updateSeconds, 10 * meanEpisodeSeconds);
    if (remainingSeconds < MIN_AGEING_SECONDS) {
      return;
    }
    for (; remainingSeconds > 0; remainingSeconds -= MAX_AGEING_SECONDS) {
      double seconds = Math.min(remainingSeconds, MAX_AGEING_SECONDS);
      diffuseDistribution(DRIFT_VARIANCE_PER_SECOND * seconds / (2 * BIN_WIDTH * BIN_WIDTH));
      mixStep(-Math.expm1(-seconds / meanEpisodeSeconds));
    }
    updateSeconds = nowSeconds;
    summarizeDistribution();
  }

  /** Moves {@code fraction} of each bin's probability to each of its neighbors. */
  private void diffuseDistribution(double fraction) {
    double inflow = 0;
    for (int bin = 0; bin < probabilities.length; bin++) {
      double outflow =
          bin + 1 < probabilities.length
              ? fraction * (probabilities[bin] - probabilities[bin + 1])
              : 0;
      probabilities[bin] += inflow - outflow;
      inflow = outflow;
    }
  }

  private void mixStep(double probability) {
    if (!(Math.abs(logStepTarget - stepLogBaseline) < BIN_WIDTH / 4)) {
      computeStepProbabilities();
    }
    for (int bin = 0; bin < probabilities.length; bin++) {
      probabilities[bin] += probability * (stepProbabilities[bin] - probabilities[bin]);
    }
  }

  private void computeStepProbabilities() {
    stepLogBaseline = logStepTarget;
    double sum = 0;
    for (int bin = 0; bin < stepProbabilities.length; bin++) {
      double distance = minLogValue + bin * BIN_WIDTH - logStepTarget;
      double share =
          distance < 0 ? BELOW_BASELINE_SHARE : 1 - BASELINE_SHARE - BELOW_BASELINE_SHARE;
      stepProbabilities[bin] =
          BASELINE_SHARE * Math.max(0, 1 - Math.abs(distance) / BIN_WIDTH)
              + share * BIN_WIDTH / STEP_LOG_SCALE * Math.exp(-Math.abs(distance) / STEP_LOG_SCALE);
      sum += stepProbabilities[bin];
    }
    for (int bin = 0; bin < stepProbabilities.length; bin++) {
      stepProbabilities[bin] /= sum;
    }
  }

  private void summarizeDistribution() {
    median = Math.exp(computeLogQuantile(0.5));
    logDeviation =
        (computeLogQuantile(ONE_DEVIATION_QUANTILE)
                - computeLogQuantile(1 - ONE_DEVIATION_QUANTILE))
            / 2;
    if (Math.abs(Math.log(median / settledValue)) > Math.log(STEP_RATIO)) {
      settledValue = median;
      changeCount++;
    }
  }

  private double computeLogQuantile(double fraction) {
    int bin = 0;
    double remainingFraction = fraction;
    while (bin + 1 < probabilities.length && probabilities[bin] < remainingFraction) {
      remainingFraction -= probabilities[bin++];
    }
    return minLogValue
        + BIN_WIDTH * (bin - 0.5 + Math.min(1, remainingFraction / probabilities[bin]));
  }
}
