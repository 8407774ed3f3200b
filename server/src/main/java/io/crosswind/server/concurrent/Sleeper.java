package io.crosswind.server.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * The wait of one polling thread, which other threads can end early. A poller can thus sleep long
 * while idle: each wake-up costs up to 0.2 ms of CPU. See journal/cluster-idle-cpu.md.
 */
public final class Sleeper {
  private final Semaphore wakeUps = new Semaphore(0);

  /**
   * Returns whether {@link #wakeUp} has been called since the last return, in which case at once.
   */
  public boolean sleep(Duration timeout) {
    boolean isWoken = Uninterruptibles.tryAcquireUninterruptibly(wakeUps, timeout);
    wakeUps.drainPermits();
    return isWoken;
  }

  public void wakeUp() {
    if (wakeUps.availablePermits() == 0) {
      wakeUps.release();
    }
  }
}
