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
    double[] sorted = sortSamples();
    double position = fraction * (sorted.length - 1);
    double lower = sorted[(int) position];
    return lower + (position - Math.floor(position)) * (sorted[(int) Math.ceil(position)] - lower);
  }

  /**
   * Returns the median of the samples above {@code threshold}, or {@code defaultValue} if none is.
   */
  double computeMedianAbove(double threshold, double defaultValue) {
    double[] sorted = sortSamples();
    int firstIndex = 0;
    while (firstIndex < sorted.length && sorted[firstIndex] <= threshold) {
      firstIndex++;
    }
    return firstIndex == sorted.length ? defaultValue : sorted[(firstIndex + sorted.length) / 2];
  }

  private double[] sortSamples() {
    if (sortedSamples == null) {
      sortedSamples = Arrays.copyOf(samples, getSampleCount());
      Arrays.sort(sortedSamples);
    }
    return sortedSamples;
  }
}
