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

  private static final double MIN_SHIFT_FRACTION = 0.02;

  private final SampleWindow samples = new SampleWindow(5);
  private final SampleWindow successiveDifferences = new SampleWindow(8);

  /** A few similar samples must not make jitter look like a transfer's time. */
  private final SampleWindow longTermDifferences = new SampleWindow(32);

  private double lastSample = Double.NaN;
  private double settledSeconds = Double.NaN;
  private double episodeSeconds = Double.NaN;
  private long changeCount;

  /** Returns whether the round trip has shifted beyond its noise, as congestion makes it do. */
  boolean addSample(double seconds) {
    if (hasSample()) {
      successiveDifferences.addSample(Math.abs(seconds - lastSample));
      longTermDifferences.addSample(Math.abs(seconds - lastSample));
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
    boolean hasShifted =
        Math.abs(median - episodeSeconds) > MIN_SHIFT_FRACTION * median + getJitterSeconds();
    episodeSeconds =
        hasShifted || !isSettled() ? median : episodeSeconds + (median - episodeSeconds) / 20;
    return hasShifted;
  }

  double getSeconds() {
    return samples.computeQuantile(0.5, LinkState.UNMEASURED.roundTripSeconds());
  }

  /** Includes a shift that the median has not followed yet. */
  double getNoiseSeconds() {
    double shiftSeconds = hasSample() ? Math.abs(lastSample - getSeconds()) : 0;
    return Math.max(shiftSeconds, getJitterSeconds());
  }

  private double getJitterSeconds() {
    double recentSeconds = successiveDifferences.computeQuantile(0.75, 0);
    return Math.max(
        MIN_NOISE_SECONDS,
        Math.clamp(longTermDifferences.computeQuantile(0.9, 0), recentSeconds, 3 * recentSeconds));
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
