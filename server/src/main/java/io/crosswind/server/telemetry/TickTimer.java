package io.crosswind.server.telemetry;

import io.crosswind.server.concurrent.Timeouts;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a task often just after activity, and seldom on an idle node. Each pause is as long as the
 * time since the last activity, within limits.
 */
final class TickTimer implements AutoCloseable {
  private static final double MIN_INTERVAL_SECONDS = 0.05;

  /** Shortly after activity, so that sources' probes keep their intervals between queries. */
  private static final double RECENT_INTERVAL_SECONDS = 0.25;

  private static final double RECENT_SECONDS = 10;
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  private final Thread thread;
  private volatile double activitySeconds = MonotonicClock.readSeconds();
  private volatile boolean isPauseLong;
  private volatile boolean isClosed;

  /** {@code task} must not throw. */
  TickTimer(Runnable task) {
    thread = Thread.ofPlatform().name("telemetry").daemon().unstarted(() -> runTicks(task));
  }

  void start() {
    thread.start();
  }

  /** Makes the next tick follow the last one after the shortest interval. Does not block. */
  void recordActivity() {
    activitySeconds = MonotonicClock.readSeconds();
    if (isPauseLong) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private void runTicks(Runnable task) {
    double tickSeconds = MonotonicClock.readSeconds();
    double idleIntervalSeconds = 0;
    while (!isClosed) {
      // Set before activitySeconds is read, so that no activity is missed.
      isPauseLong = true;
      double idleSeconds = tickSeconds - activitySeconds;
      double intervalSeconds =
          idleSeconds > RECENT_SECONDS
              ? idleIntervalSeconds
              : Math.clamp(idleSeconds, MIN_INTERVAL_SECONDS, RECENT_INTERVAL_SECONDS);
      isPauseLong = intervalSeconds > MIN_INTERVAL_SECONDS;
      double remainingSeconds = tickSeconds + intervalSeconds - MonotonicClock.readSeconds();
      if (remainingSeconds > 0) {
        LockSupport.parkNanos((long) (remainingSeconds * 1e9));
      } else {
        task.run();
        tickSeconds = MonotonicClock.readSeconds();
        idleIntervalSeconds = Timeouts.alignDelay(IDLE_INTERVAL).toNanos() / 1e9;
      }
    }
  }
}
