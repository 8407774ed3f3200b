package io.crosswind.testbed.benchmark;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/** Nearest-rank percentiles. */
public final class Percentiles {
  private Percentiles() {}

  /**
   * Returns the smallest value that at least {@code percent} of the items do not exceed, or NaN.
   */
  public static <T> double computePercentile(
      int percent, Collection<T> items, ToDoubleFunction<T> valueFunction) {
    double[] values = items.stream().mapToDouble(valueFunction).sorted().toArray();
    return values.length == 0 ? Double.NaN : values[Math.ceilDiv(percent * values.length, 100) - 1];
  }
}
