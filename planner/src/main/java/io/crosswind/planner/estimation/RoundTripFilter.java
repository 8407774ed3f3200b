package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;

/**
 * Estimates a path's round trip, and the noise that jitter and busy CPUs at both ends add to any
 * time that is measured on it.
 */
final class RoundTripFilter {
  private static final double MIN_NOISE_SECONDS = 0.002;

  /** With this many samples, one outlier does not move the median. */
  private static final int SETTLED_SAMPLE_COUNT = 3;

  /** A change point is a shift by this time plus half of the shorter round trip. */
  private static final double MIN_STEP_SECONDS = 0.02;

  private final SampleWindow samples = new SampleWindow(5);
  private final SampleWindow successiveDifferences = new SampleWindow(12);
  private double lastSample = Double.NaN;
  private double settledSeconds = Double.NaN;
  private long changeCount;

  void addSample(double seconds) {
    if (hasSample()) {
      successiveDifferences.addSample(Math.abs(seconds - lastSample));
    }
    lastSample = seconds;
    samples.addSample(seconds);
    double median = getSeconds();
    if (Double.isNaN(settledSeconds)
        || Math.abs(median - settledSeconds)
            > MIN_STEP_SECONDS + Math.min(median, settledSeconds) / 2) {
      settledSeconds = median;
      changeCount++;
    }
  }

  double getSeconds() {
    return samples.computeQuantile(0.5, LinkState.UNMEASURED.roundTripSeconds());
  }

  /** Includes a shift that the median has not followed yet. */
  double getNoiseSeconds() {
    double shiftSeconds = hasSample() ? Math.abs(lastSample - getSeconds()) : 0;
    return Math.max(
        MIN_NOISE_SECONDS, Math.max(shiftSeconds, successiveDifferences.computeQuantile(0.75, 0)));
  }

  boolean hasSample() {
    return samples.getSampleCount() > 0;
  }

  boolean isSettled() {
    return samples.getSampleCount() >= SETTLED_SAMPLE_COUNT;
  }

  long getChangeCount() {
    return changeCount;
  }
}
