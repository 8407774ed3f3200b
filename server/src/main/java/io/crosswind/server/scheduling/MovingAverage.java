package io.crosswind.server.scheduling;

/** The exponentially weighted time average of a step function. Not thread-safe. */
final class MovingAverage {
  private final double memorySeconds;
  private double average;
  private double updateSeconds = Double.NEGATIVE_INFINITY;

  MovingAverage(double memorySeconds) {
    this.memorySeconds = memorySeconds;
  }

  /** Returns the average, given that the function has been {@code value} since the last call. */
  double advanceTo(double nowSeconds, double value) {
    average = value + (average - value) * Math.exp((updateSeconds - nowSeconds) / memorySeconds);
    updateSeconds = nowSeconds;
    return average;
  }
}
