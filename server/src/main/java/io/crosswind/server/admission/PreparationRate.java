package io.crosswind.server.admission;

/** Measures how often queries leave one step of their preparation while it has a queue. */
final class PreparationRate {
  private static final double GAIN = 1.0 / 32;

  /** One pause of the process, or one slow source, must not look like a lasting rate. */
  private static final double MAX_INTERVAL_SECONDS = 0.25;

  private final int minQueueLength;
  private final double defaultSeconds;
  private int queryCount;
  private long intervalStartNanos;
  private double meanSeconds;

  PreparationRate(int minQueueLength, double defaultSeconds) {
    this.minQueueLength = minQueueLength;
    this.defaultSeconds = defaultSeconds;
    meanSeconds = defaultSeconds;
  }

  synchronized void recordArrival(long nowNanos) {
    if (++queryCount == minQueueLength) {
      intervalStartNanos = nowNanos;
    }
  }

  synchronized void recordDeparture(long nowNanos) {
    if (queryCount-- >= minQueueLength) {
      double seconds =
          Math.min(MAX_INTERVAL_SECONDS, (double) (nowNanos - intervalStartNanos) / 1e9);
      meanSeconds += GAIN * (seconds - meanSeconds);
      intervalStartNanos = nowNanos;
    }
  }

  synchronized void reset() {
    meanSeconds = defaultSeconds;
  }

  /** Returns the mean time between two departures; {@code defaultSeconds} until one is measured. */
  synchronized double getIntervalSeconds() {
    return meanSeconds;
  }
}
