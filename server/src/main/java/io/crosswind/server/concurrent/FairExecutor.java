package io.crosswind.server.concurrent;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs users' CPU-bound tasks on a bounded number of platform threads. The kernel preempts these,
 * whereas a virtual thread would keep its carrier from health checks, heartbeats and other users.
 * See journal/clients-isolation.md.
 */
public final class FairExecutor {
  private static final Duration MIN_QUEUE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_TASK_TIME = Duration.ofSeconds(30);

  /** Parsers and rewrites recurse over a query's nesting. The stack is committed on demand. */
  private static final long STACK_BYTE_COUNT = 16L << 20;

  private final String activity;
  private final FairSemaphore permits;
  private final ExecutorService threads;
  private final HeapGuard heapGuard;

  /** {@code activity}, such as "planning", names the threads and appears in refusals. */
  public FairExecutor(String activity, FairSemaphore permits) {
    this(activity, permits, HeapGuard.DEFAULT);
  }

  FairExecutor(String activity, FairSemaphore permits, HeapGuard heapGuard) {
    this.heapGuard = heapGuard;
    this.activity = activity;
    this.permits = permits;
    threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .daemon()
                .stackSize(STACK_BYTE_COUNT)
                .name(activity + "-", 0)
                .factory());
  }

  /**
   * Waits for the user's turn and for the result of {@code task}. A cancellation is thrown at once
   * and interrupts the task, which counts against the user until it returns.
   *
   * @param maxQueueMillis the wait after which the task is refused with SQLSTATE 53000
   * @param statementTimeoutMillis what is left of the session's {@code statement_timeout}; 0 for
   *     none
   */
  public <T> T runTask(
      String user,
      long maxQueueMillis,
      long statementTimeoutMillis,
      CancellationToken cancellation,
      Supplier<T> task) {
    return cancellation.runWithStatementTimeout(
        statementTimeoutMillis,
        token -> runInTurn(user, maxQueueMillis, /* isPaced= */ false, token, task));
  }

  /**
   * Like {@link #runTask}, but the calling thread starts the task once it has a permit. A virtual
   * thread does so only after the runnable ones, so paced tasks slow down on a saturated node.
   */
  public <T> T runPacedTask(
      String user,
      long maxQueueMillis,
      long statementTimeoutMillis,
      CancellationToken cancellation,
      Supplier<T> task) {
    return cancellation.runWithStatementTimeout(
        statementTimeoutMillis,
        token -> runInTurn(user, maxQueueMillis, /* isPaced= */ true, token, task));
  }

  private <T> T runInTurn(
      String user,
      long maxQueueMillis,
      boolean isPaced,
      CancellationToken cancellation,
      Supplier<T> task) {
    long timeoutMillis = Math.max(MIN_QUEUE_TIMEOUT.toMillis(), maxQueueMillis);
    var result = new CompletableFuture<T>();
    var exhaustsHeap = new AtomicReference<BooleanSupplier>(() -> false);
    // Unlike Thread.interrupt, cancelling a FutureTask cannot reach the thread's next task.
    var interruptible = new FutureTask<>(() -> completeResult(result, task), true);
    Consumer<FairSemaphore.Permit> start =
        permit ->
            threads.execute(() -> {
              try (permit) {
                exhaustsHeap.set(heapGuard.watchCurrentThread());
                interruptible.run();
              }
            });
    try {
      FairSemaphore.Permit granted =
          permits.acquirePermit(
              user, timeoutMillis, activity, cancellation, isPaced ? _ -> {} : start);
      if (isPaced) {
        start.accept(granted);
      }
      long startNanos = System.nanoTime();
      while (!cancellation.await(
          Timeouts.completeOnTimeout(result.handle((_, _) -> true), false, CHECK_INTERVAL))) {
        checkLimits(
            Duration.ofNanos(System.nanoTime() - startNanos),
            Objects.requireNonNull(exhaustsHeap.get()));
      }
      return cancellation.await(result);
    } finally {
      if (!result.isDone()) {
        interruptible.cancel(true);
      }
    }
  }

  private void checkLimits(Duration elapsed, BooleanSupplier exhaustsHeap) {
    if (elapsed.compareTo(MAX_TASK_TIME) > 0) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query is too complex: %s took more than %d s"
              .formatted(activity, MAX_TASK_TIME.toSeconds()));
    }
    if (exhaustsHeap.getAsBoolean()) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the %s of this query needs more heap than the node has free"
              .formatted(activity));
    }
  }

  private <T> void completeResult(CompletableFuture<T> result, Supplier<T> task) {
    try {
      result.complete(task.get());
    } catch (StackOverflowError _) {
      result.completeExceptionally(
          new QueryException(
              SqlState.STATEMENT_TOO_COMPLEX, "the query nests too deeply for " + activity));
    } catch (RuntimeException | Error failure) {
      result.completeExceptionally(failure);
    }
  }
}
