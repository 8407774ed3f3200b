package io.crosswind.server.telemetry;

/** Measures how long a new virtual thread waits for a core. */
final class SchedulerDelay {
  private static final double MAX_UNSATURATED_SECONDS = 0.01;
  private static final double WINDOW_SECONDS = 1;

  /** An idle node samples seldom, and one delayed sample must not make it saturated. */
  private static final double MAX_GAIN = 0.3;

  /** The fraction of recent samples that were delayed. */
  private double delayedFraction;

  private double updateSeconds;
  private double pendingStartSeconds = Double.POSITIVE_INFINITY;

  /** Does nothing while the previous sample is still waiting. */
  synchronized void startSample() {
    if (Double.isInfinite(pendingStartSeconds)) {
      pendingStartSeconds = MonotonicClock.readSeconds();
      Thread.startVirtualThread(this::finishSample);
    }
  }

  synchronized boolean isSaturated() {
    return delayedFraction > 0.5
        || MonotonicClock.readSeconds() - pendingStartSeconds > WINDOW_SECONDS;
  }

  private synchronized void finishSample() {
    double nowSeconds = MonotonicClock.readSeconds();
    double gain = Math.min(MAX_GAIN, (nowSeconds - updateSeconds) / WINDOW_SECONDS);
    boolean isDelayed = nowSeconds - pendingStartSeconds > MAX_UNSATURATED_SECONDS;
    delayedFraction += gain * ((isDelayed ? 1 : 0) - delayedFraction);
    updateSeconds = nowSeconds;
    pendingStartSeconds = Double.POSITIVE_INFINITY;
  }
}
