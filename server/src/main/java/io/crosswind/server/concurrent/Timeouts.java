package io.crosswind.server.concurrent;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Timeouts for a query's path, where nearly all are cancelled. The JDK wakes its timer thread for
 * each timeout and again for its cancellation, also in a virtual thread's timed wait. This thread
 * is woken only by a deadline before the one that it already waits for. See
 * journal/cpu-per-query.md.
 */
public final class Timeouts {
  private static final Logger LOG = LoggerFactory.getLogger(Timeouts.class);

  /** Deadlines that are closer together than this share a wake-up. */
  private static final long MIN_SLEEP_NANOS = 1_000_000;

  /** Keeps deadlines far from overflow. */
  private static final Duration MAX_DELAY = Duration.ofDays(36_500);

  private static final long ALIGNMENT_NANOS = 500_000_000;

  /** A poller that wakes this much early still sleeps for a whole period. */
  private static final long ALIGNMENT_MARGIN_NANOS = 20_000_000;

  private static final long ORIGIN_NANOS = System.nanoTime();

  /**
   * No lock guards it: a virtual thread that waits for a carrier would hold up the lock's queue.
   */
  private static final ConcurrentSkipListMap<Timeout, Runnable> PENDING =
      new ConcurrentSkipListMap<>();

  private static final AtomicLong LAST_SEQUENCE_NUMBER = new AtomicLong();
  private static final AtomicLong WAKE_UP_NANOS = new AtomicLong();
  private static final Thread THREAD =
      Thread.ofPlatform().daemon().name("timeouts").start(Timeouts::runExpiredTasks);

  /** A scheduled task. Closing it cancels the task, unless that is about to run. */
  public static final class Timeout implements AutoCloseable, Comparable<Timeout> {
    private final long deadlineNanos;
    private final long sequenceNumber = LAST_SEQUENCE_NUMBER.incrementAndGet();

    private Timeout(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    public int compareTo(Timeout other) {
      return deadlineNanos == other.deadlineNanos
          ? Long.compare(sequenceNumber, other.sequenceNumber)
          : Long.compare(deadlineNanos, other.deadlineNanos);
    }

    @Override
    public void close() {
      PENDING.remove(this);
    }
  }

  private Timeouts() {}

  /** Runs {@code task}, which must not block, after {@code delay}. */
  public static Timeout scheduleTask(Duration delay, Runnable task) {
    long deadlineNanos =
        readNanos() + (delay.compareTo(MAX_DELAY) > 0 ? MAX_DELAY : delay).toNanos();
    var timeout = new Timeout(deadlineNanos);
    PENDING.put(timeout, task);
    if (precedesWakeUp(deadlineNanos)) {
      WAKE_UP_NANOS.accumulateAndGet(deadlineNanos, Math::min);
      LockSupport.unpark(THREAD);
    }
    return timeout;
  }

  /**
   * Shortens a multiple of half a second so that it ends when the other pollers of this process
   * wake, and returns any other delay unchanged. Work that follows other work finds the caches
   * warm.
   */
  public static Duration alignDelay(Duration delay) {
    long nanos = delay.toNanos();
    if (nanos <= 0 || nanos % ALIGNMENT_NANOS != 0) {
      return delay;
    }
    long periodNanos = nanos % (2 * ALIGNMENT_NANOS) == 0 ? 2 * ALIGNMENT_NANOS : ALIGNMENT_NANOS;
    return delay.plusNanos(
        ALIGNMENT_MARGIN_NANOS - (readNanos() + ALIGNMENT_MARGIN_NANOS) % periodNanos);
  }

  /** Like {@link CompletableFuture#completeOnTimeout}. */
  public static <T extends @Nullable Object> CompletableFuture<T> completeOnTimeout(
      CompletableFuture<T> future, T value, Duration delay) {
    return scheduleUnlessDone(future, delay, () -> future.complete(value));
  }

  /** Like {@link CompletableFuture#orTimeout}. */
  public static <T extends @Nullable Object> CompletableFuture<T> failOnTimeout(
      CompletableFuture<T> future, Duration delay) {
    return scheduleUnlessDone(
        future, delay, () -> future.completeExceptionally(new TimeoutException()));
  }

  private static <T extends @Nullable Object> CompletableFuture<T> scheduleUnlessDone(
      CompletableFuture<T> future, Duration delay, Runnable task) {
    if (!future.isDone()) {
      Timeout timeout = scheduleTask(delay, task);
      var _ = future.whenComplete((_, _) -> timeout.close());
    }
    return future;
  }

  private static long readNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  private static boolean precedesWakeUp(long deadlineNanos) {
    return deadlineNanos < WAKE_UP_NANOS.get() - MIN_SLEEP_NANOS;
  }

  private static long getFirstDeadlineNanos() {
    Map.Entry<Timeout, Runnable> first = PENDING.firstEntry();
    return first == null ? Long.MAX_VALUE : first.getKey().deadlineNanos;
  }

  private static void runExpiredTasks() {
    while (true) {
      long nowNanos = readNanos();
      Map.Entry<Timeout, Runnable> first = PENDING.firstEntry();
      if (first == null || first.getKey().deadlineNanos > nowNanos) {
        awaitDeadline(nowNanos);
      } else if (PENDING.remove(first.getKey()) != null) {
        try {
          first.getValue().run();
        } catch (RuntimeException | Error failure) {
          LOG.error("the task of a timeout failed", failure);
        }
      }
    }
  }

  private static void awaitDeadline(long nowNanos) {
    long nextNanos = Math.max(getFirstDeadlineNanos(), nowNanos + MIN_SLEEP_NANOS);
    // Keeping a cancelled deadline spares the timeouts that follow it a wake-up.
    long wakeUpNanos =
        WAKE_UP_NANOS.updateAndGet(old -> old > nowNanos ? Math.min(old, nextNanos) : nextNanos);
    // A timeout that was added meanwhile may have been compared with the previous wake-up.
    if (!precedesWakeUp(getFirstDeadlineNanos())) {
      LockSupport.parkNanos(wakeUpNanos - nowNanos);
    }
  }
}
