package io.crosswind.planner.estimation;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The most recent samples of a value, for quantiles. */
final class SampleWindow {
  private final double[] samples;
  private long addedCount;
  private double @Nullable [] sortedSamples;

  SampleWindow(int capacity) {
    samples = new double[capacity];
  }

  void addSample(double sample) {
    samples[(int) (addedCount++ % samples.length)] = sample;
    sortedSamples = null;
  }

  int getSampleCount() {
    return (int) Math.min(addedCount, samples.length);
  }

  /** Returns the interpolated quantile, or {@code defaultValue} if there is no sample. */
  double computeQuantile(double fraction, double defaultValue) {
    if (addedCount == 0) {
      return defaultValue;
    }
    if (sortedSamples == null) {
      sortedSamples = Arrays.copyOf(samples, getSampleCount());
      Arrays.sort(sortedSamples);
    }
    double position = fraction * (sortedSamples.length - 1);
    double lower = sortedSamples[(int) position];
    return lower
        + (position - Math.floor(position)) * (sortedSamples[(int) Math.ceil(position)] - lower);
  }
}
