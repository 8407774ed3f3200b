package io.crosswind.server.engine.runtime;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** The resources of one run of a stage. Thread-safe. */
public final class StageContext implements TaskRunner {
  /** Up to this many rows, handing a task to another thread costs about as much as running it. */
  private static final int MAX_INLINE_ROW_COUNT = 8_192;

  private static final long TIME_SLICE_NANOS = 5_000_000;

  /** When the task on this thread started or last gave way. */
  private static final ThreadLocal<long[]> SLICE_START_NANOS =
      ThreadLocal.withInitial(() -> new long[1]);

  private final MorselPool pool;
  private final SpoolFactory spoolFactory;
  private final String user;
  private final CancellationToken cancellation;
  private final WaitListener waitListener;
  private final ForcedSpills forcedSpills;
  private final StageFlow flow;
  private final AtomicLong submittedRowCount = new AtomicLong();
  private final StageDebt debt = new StageDebt(System.nanoTime());
  private int activeDriverCount = 1;

  /** Told by the driver when it starts and stops waiting for input. */
  public interface WaitListener {
    void setWaiting(boolean isWaiting);
  }

  /** The first task that fails cancels {@code cancellation}, which must belong to this run. */
  public StageContext(
      MorselPool pool,
      SpoolFactory spoolFactory,
      String user,
      CancellationToken cancellation,
      WaitListener waitListener,
      ForcedSpills forcedSpills,
      StageFlow flow) {
    this.flow = flow;
    this.forcedSpills = forcedSpills;
    this.pool = pool;
    this.spoolFactory = spoolFactory;
    this.user = user;
    this.cancellation = cancellation;
    this.waitListener = waitListener;
  }

  public CancellationToken getCancellation() {
    return cancellation;
  }

  public Spool createSpool() {
    return forcedSpills.spillsSpools()
        ? spoolFactory.createDiskSpool(user, flow.scope())
        : spoolFactory.createSpool(user, flow.scope());
  }

  public StageFlow getFlow() {
    return flow;
  }

  /** Waits while the readers of an output are far behind. Only a driver calls this. */
  void awaitDemand() {
    for (Spool output : flow.outputs()) {
      CompletableFuture<Boolean> end = output.findBackpressure();
      if (end != null) {
        changeActiveDriverCount(-1);
        try {
          cancellation.await(end);
        } finally {
          changeActiveDriverCount(1);
        }
      }
    }
  }

  /** Returns the size from which an operator divides its work; a test lowers {@code threshold}. */
  public long scaleThreshold(long threshold) {
    return forcedSpills.scaleThreshold(threshold);
  }

  public MemoryReservation createReservation() {
    return new MemoryReservation(spoolFactory, user, forcedSpills);
  }

  /** Returns whether an operator may add state that only makes it faster. */
  boolean hasOptionalMemory() {
    return spoolFactory
        .getOverheadBudget(user)
        .tryReserve(0, MemoryReservation.OPTIONAL_LIMIT_FACTOR);
  }

  @Override
  public void runTasks(int count, long rowCount, IntConsumer action) {
    boolean isInline = isInline(rowCount);
    try (var tasks = new TaskGroup(this, getMaxTaskCount())) {
      for (int index = 0; index < count; index++) {
        int taskIndex = index;
        tasks.submitTask(isInline, () -> action.accept(taskIndex));
      }
      tasks.awaitTasks();
    }
  }

  public void runTask(long rowCount, Runnable action) {
    runTasks(1, rowCount, _ -> action.run());
  }

  public <T> T callTask(long rowCount, Supplier<T> computation) {
    var result = new AtomicReference<T>();
    runTask(rowCount, () -> result.set(computation.get()));
    return Objects.requireNonNull(result.get());
  }

  /** Throws if the stage is cancelled, and gives way to other work after a time slice. */
  @SuppressWarnings("ThreadPriorityCheck")
  public void checkProgress() {
    cancellation.throwIfCancelled();
    long[] sliceStartNanos = SLICE_START_NANOS.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - sliceStartNanos[0] > TIME_SLICE_NANOS) {
      debt.addCpuTime(TIME_SLICE_NANOS, nowNanos);
      if (Thread.currentThread().isVirtual()) {
        // Virtual threads are not preempted.
        Thread.yield();
      } else {
        // Only a stage that has had much less time, or has waited long, may interrupt.
        long deferralNanos = debt.getDeferralNanos(nowNanos);
        pool.yieldToEarlierTask(nowNanos + deferralNanos / 2, nowNanos + deferralNanos, this);
      }
      sliceStartNanos[0] = System.nanoTime();
    }
  }

  /** Twice the threads, so that a thread need not wait for the driver between tasks. */
  int getMaxTaskCount() {
    return 2 * pool.getThreadCount();
  }

  /**
   * Runs {@code action} on a further driver. Its failure ends the stage, and the future completes
   * normally in any case.
   */
  public CompletableFuture<Void> startDriver(Runnable action) {
    changeActiveDriverCount(1);
    return CompletableFuture.runAsync(
        () -> {
          try {
            action.run();
          } catch (RuntimeException | Error failure) {
            cancellation.cancel(QueryError.fromThrowable(failure));
          } finally {
            changeActiveDriverCount(-1);
          }
        },
        Thread::startVirtualThread);
  }

  /** Waits for a result of {@link #startDriver}, and throws if the stage has ended. */
  public void awaitDriver(CompletableFuture<Void> driver) {
    changeActiveDriverCount(-1);
    driver.join();
    changeActiveDriverCount(1);
    cancellation.throwIfCancelled();
  }

  /** Waits for input for {@code millis}. Only the driver calls this. */
  public void pauseDriver(long millis) {
    changeActiveDriverCount(-1);
    try {
      var _ =
          cancellation.await(
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS));
    } finally {
      changeActiveDriverCount(1);
    }
  }

  /** A stage waits for input while none of its drivers is active. */
  void changeActiveDriverCount(int change) {
    synchronized (this) {
      boolean wasWaiting = activeDriverCount == 0;
      activeDriverCount += change;
      if (wasWaiting != (activeDriverCount == 0)) {
        waitListener.setWaiting(!wasWaiting);
      }
    }
  }

  boolean isInline(long rowCount) {
    return submittedRowCount.addAndGet(rowCount) <= scaleThreshold(MAX_INLINE_ROW_COUNT);
  }

  /** {@code action} must not throw. */
  void startTask(boolean isInline, Runnable action) {
    Runnable timedAction =
        () -> {
          long[] sliceStartNanos = SLICE_START_NANOS.get();
          sliceStartNanos[0] = System.nanoTime();
          action.run();
          long endNanos = System.nanoTime();
          debt.addCpuTime(endNanos - sliceStartNanos[0], endNanos);
        };
    if (isInline) {
      timedAction.run();
    } else {
      long nowNanos = System.nanoTime();
      pool.submitTask(nowNanos + debt.getDeferralNanos(nowNanos), this, timedAction);
    }
  }
}
