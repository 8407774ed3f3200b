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

  /** Returns at once if {@link #wakeUp} was called since the last return. */
  public void sleep(Duration timeout) {
    var _ = Uninterruptibles.tryAcquireUninterruptibly(wakeUps, timeout);
    wakeUps.drainPermits();
  }

  public void wakeUp() {
    if (wakeUps.availablePermits() == 0) {
      wakeUps.release();
    }
  }
}
