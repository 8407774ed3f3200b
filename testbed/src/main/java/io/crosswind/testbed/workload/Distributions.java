package io.crosswind.testbed.workload;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Random sampling that the data generators and the parameter generators share. */
public final class Distributions {
  private Distributions() {}

  /** Returns the generator of row {@code id} in the entity stream {@code streamName}. */
  public static RandomGenerator createRowRandom(long seed, String streamName, long id) {
    return new SplittableRandom(new SplittableRandom(seed + streamName.hashCode()).nextLong() + id);
  }

  /**
   * Returns a rank in {@code [0, count)} with probability approximately proportional to {@code
   * (rank + 1)^-exponent}, by inverting the continuous distribution; {@code exponent} is not 1.
   */
  public static int drawZipfRank(RandomGenerator random, int count, double exponent) {
    double power = 1 - exponent;
    double rank = Math.pow((Math.pow(count + 1, power) - 1) * random.nextDouble() + 1, 1 / power);
    return Math.min(count - 1, (int) rank - 1);
  }

  /** Returns an element of {@code values}; earlier elements are more frequent. */
  public static <T> T drawSkewed(RandomGenerator random, List<T> values) {
    return values.get(drawZipfRank(random, values.size(), 1.1));
  }

  public static boolean drawBoolean(RandomGenerator random, double probability) {
    return random.nextDouble() < probability;
  }
}
