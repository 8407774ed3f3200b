package io.crosswind.server.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a task repeatedly on its own thread, and logs its failures. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private final CountDownLatch closed = new CountDownLatch(1);

  /** Starts now, and waits {@code delay} after each run. */
  public PeriodicTask(String name, Duration delay, Runnable task) {
    // A platform thread is scheduled by the kernel even while queries occupy every carrier thread.
    Thread.ofPlatform().daemon().name(name).start(() -> runUntilClosed(delay, task));
  }

  /** Prevents further runs; a run in progress finishes. */
  @Override
  public void close() {
    closed.countDown();
  }

  private void runUntilClosed(Duration delay, Runnable task) {
    do {
      try {
        task.run();
      } catch (RuntimeException failure) {
        LOG.warn("{} failed", Thread.currentThread().getName(), failure);
      }
    } while (!Uninterruptibles.awaitUninterruptibly(closed, delay));
  }
}
