package io.crosswind.server.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs a probe repeatedly and reports how long it has been blocked. That time is counted in ticks
 * of this process, so a pause of the whole process is no stall. Both threads are platform threads,
 * which run even while every carrier thread is blocked.
 */
public final class Watchdog implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration TICK = Duration.ofMillis(250);

  private final PeriodicTask task;
  private volatile boolean isClosed;

  /**
   * {@code listener} gets the stall's duration at each tick, and zero when a probe has returned.
   */
  public Watchdog(
      String name, BooleanSupplier isNodeBusy, Runnable probe, Consumer<Duration> listener) {
    Executor executor = SerialExecutors.createExecutor(name + "-probe", 1);
    task =
        new PeriodicTask(
            name + "-watchdog",
            PROBE_INTERVAL,
            IDLE_PROBE_INTERVAL,
            isNodeBusy,
            () -> {
              var done = new CountDownLatch(1);
              CompletableFuture<?> result =
                  CompletableFuture.runAsync(probe, executor)
                      .whenComplete((_, _) -> done.countDown());
              for (int tickCount = 1;
                  !Uninterruptibles.awaitUninterruptibly(done, TICK) && !isClosed;
                  tickCount++) {
                listener.accept(TICK.multipliedBy(tickCount));
              }
              if (!isClosed) {
                listener.accept(Duration.ZERO);
                result.join();
              }
            });
  }

  @Override
  public void close() {
    isClosed = true;
    task.close();
  }
}
