package io.crosswind.server.telemetry;

/** Measures how long a new virtual thread waits for a core. */
final class SchedulerDelay {
  private static final double MAX_UNSATURATED_SECONDS = 0.01;
  private static final double WINDOW_SECONDS = 1;

  /** The fraction of recent samples that were delayed. */
  private double delayedFraction;

  private double updateSeconds;

  void startSample() {
    double startSeconds = MonotonicClock.readSeconds();
    Thread.startVirtualThread(() -> recordSample(startSeconds));
  }

  synchronized boolean isSaturated() {
    return delayedFraction > 0.5 || MonotonicClock.readSeconds() - updateSeconds > WINDOW_SECONDS;
  }

  private synchronized void recordSample(double startSeconds) {
    double nowSeconds = MonotonicClock.readSeconds();
    double gain = Math.min(1, (nowSeconds - updateSeconds) / WINDOW_SECONDS);
    delayedFraction +=
        gain * ((nowSeconds - startSeconds > MAX_UNSATURATED_SECONDS ? 1 : 0) - delayedFraction);
    updateSeconds = nowSeconds;
  }
}
