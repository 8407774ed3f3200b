package io.crosswind.server.scheduling;

/** The exponentially weighted time average of a step function. Not thread-safe. */
final class MovingAverage {
  private final double memorySeconds;
  private double weightedSum;
  private double weight;
  private double updateSeconds = Double.NEGATIVE_INFINITY;

  MovingAverage(double memorySeconds) {
    this.memorySeconds = memorySeconds;
  }

  /** Returns the average, given that the function has been {@code value} since the last call. */
  double advanceTo(double nowSeconds, double value) {
    double decay = Math.exp((updateSeconds - nowSeconds) / memorySeconds);
    weightedSum = value + (weightedSum - value) * decay;
    weight = 1 + (weight - 1) * decay;

    updateSeconds = nowSeconds;
    return weight > 0 ? weightedSum / weight : value;
  }

  /** Forgets the function before {@code nowSeconds}. */
  void restart(double nowSeconds) {
    weightedSum = 0;
    weight = 0;
    updateSeconds = nowSeconds;
  }
}
