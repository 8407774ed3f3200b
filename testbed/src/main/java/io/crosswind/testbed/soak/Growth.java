package io.crosswind.testbed.soak;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.List;

/**
 * Compares a resource's peak in the last quarter of a run with its peak in the second. The first
 * quarter fills caches and retention windows. Peaks are compared because logs that are truncated
 * periodically have no steady size.
 */
record Growth(double earlyPeak, double latePeak, double noiseLevel) {
  static final int MIN_SAMPLE_COUNT = 4;
  private static final double TOLERATED_RATIO = 1.1;

  /** {@code values} must be evenly spaced in time. */
  static Growth compute(List<Double> values, double noiseLevel) {
    int count = values.size();
    checkArgument(
        count >= MIN_SAMPLE_COUNT, "expected at least %s values, got %s", MIN_SAMPLE_COUNT, count);
    return new Growth(
        Collections.max(values.subList(count / 4, count / 2)),
        Collections.max(values.subList(count - count / 4, count)),
        noiseLevel);
  }

  boolean isSignificant() {
    return latePeak > Math.max(earlyPeak * TOLERATED_RATIO, earlyPeak + noiseLevel);
  }
}
