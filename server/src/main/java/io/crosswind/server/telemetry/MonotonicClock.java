package io.crosswind.server.telemetry;

/** The time base of all estimators in this process. */
final class MonotonicClock {
  private static final long START_NANOS = System.nanoTime();

  private MonotonicClock() {}

  static double readSeconds() {
    return toSeconds(System.nanoTime() - START_NANOS);
  }

  static double toSeconds(long nanos) {
    return (double) nanos / 1e9;
  }
}
