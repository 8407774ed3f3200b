package io.crosswind.testbed.benchmark;

/** The benchmark's main measure of one query. */
public final class Slowdown {
  /** The time of a query without a correct answer. */
  public static final int TIMEOUT_SECONDS = 60;

  private static final double MIN_BASE_SECONDS = 0.25;

  private Slowdown() {}

  /** {@code referenceSeconds} is the query's time on one idle PostgreSQL with all the data. */
  public static double computeSlowdown(double seconds, double referenceSeconds) {
    return seconds / Math.max(MIN_BASE_SECONDS, referenceSeconds);
  }
}
