package io.crosswind.server.concurrent;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a task repeatedly on its own thread, and logs its failures. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

  private final Sleeper sleeper = new Sleeper();
  private final Duration delay;
  private final Duration idleDelay;
  private final BooleanSupplier isBusy;
  private volatile boolean isIdle;
  private volatile boolean isClosed;

  /** Starts now, and waits {@code delay} after each run. */
  public PeriodicTask(String name, Duration delay, Runnable task) {
    this(name, delay, delay, () -> true, task);
  }

  /** Waits {@code idleDelay} instead unless {@code isBusy}, or until {@link #endIdleWait}. */
  public PeriodicTask(
      String name, Duration delay, Duration idleDelay, BooleanSupplier isBusy, Runnable task) {
    this.delay = delay;
    this.idleDelay = idleDelay;
    this.isBusy = isBusy;
    // A platform thread is scheduled by the kernel even while queries occupy every carrier thread.
    Thread.ofPlatform().daemon().name(name).start(() -> runUntilClosed(task));
  }

  /** Must be called after {@code isBusy} has become true. Does not block. */
  public void endIdleWait() {
    if (isIdle) {
      sleeper.wakeUp();
    }
  }

  /** Prevents further runs; a run in progress finishes. */
  @Override
  public void close() {
    isClosed = true;
    sleeper.wakeUp();
  }

  private void runUntilClosed(Runnable task) {
    while (!isClosed) {
      try {
        task.run();
      } catch (RuntimeException failure) {
        LOGGER.warn("{} failed", Thread.currentThread().getName(), failure);
      }
      // Set before isBusy is read, so that no change is missed.
      isIdle = true;
      isIdle = !isBusy.getAsBoolean();
      sleeper.sleep(isIdle ? idleDelay : delay);
      isIdle = false;
    }
  }
}
