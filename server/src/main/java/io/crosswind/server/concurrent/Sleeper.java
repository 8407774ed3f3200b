package io.crosswind.server.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The wait of one polling thread, which other threads can end early. A poller can thus sleep long
 * while idle: each wake-up costs up to 0.2 ms of CPU. See journal/cluster-idle-cpu.md.
 */
public final class Sleeper {
  private final Semaphore permits = new Semaphore(0);
  private final AtomicBoolean isWoken = new AtomicBoolean();

  /**
   * Waits for {@code timeout}, as {@link Timeouts#alignDelay} adjusts it. Returns whether {@link
   * #wakeUp} has been called since the last return, in which case at once.
   */
  public boolean sleep(Duration timeout) {
    Duration delay = Timeouts.alignDelay(timeout);
    if (Thread.currentThread().isVirtual()) {
      try (var _ = Timeouts.scheduleTask(delay, permits::release)) {
        permits.acquireUninterruptibly();
      }
    } else {
      var _ = Uninterruptibles.tryAcquireUninterruptibly(permits, delay);
    }
    permits.drainPermits();
    return isWoken.getAndSet(false);
  }

  public void wakeUp() {
    if (!isWoken.get() && !isWoken.getAndSet(true)) {
      permits.release();
    }
  }
}
