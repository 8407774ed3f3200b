package io.crosswind.server.concurrent;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells running work to stop. Only {@link FairExecutor} interrupts threads, because an interrupt
 * closes the socket that a virtual thread is reading.
 */
public final class CancellationToken {
  private static final QueryError STATEMENT_TIMEOUT =
      QueryError.of(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");

  private final Set<Runnable> callbacks = new LinkedHashSet<>();
  private volatile @Nullable QueryError reason;

  /** Removes a callback. */
  public interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  /** Runs the registered callbacks on this thread. Only the first call has an effect. */
  public void cancel(QueryError newReason) {
    List<Runnable> pendingCallbacks;
    synchronized (this) {
      if (reason != null) {
        return;
      }
      reason = newReason;
      pendingCallbacks = List.copyOf(callbacks);
      callbacks.clear();
    }
    pendingCallbacks.forEach(Runnable::run);
  }

  public boolean isCancelled() {
    return reason != null;
  }

  public Optional<QueryError> findReason() {
    return Optional.ofNullable(reason);
  }

  /** Returns null unless cancelled. */
  public @Nullable QueryError getReason() {
    return reason;
  }

  public void throwIfCancelled() {
    QueryError error = reason;
    if (error != null) {
      throw new QueryException(error);
    }
  }

  /**
   * Runs {@code callback}, which must not block, on cancellation, or now if already cancelled. A
   * concurrent cancellation may still run it after the registration is closed.
   */
  public Registration onCancel(Runnable callback) {
    synchronized (this) {
      if (reason == null) {
        callbacks.add(callback);
        return () -> removeCallback(callback);
      }
    }
    callback.run();
    return () -> {};
  }

  /** Waits for {@code future}, and throws its failure or the cancellation as a QueryException. */
  public <T> T await(CompletableFuture<T> future) {
    if (future.state() == Future.State.SUCCESS) {
      return future.resultNow();
    }
    CompletableFuture<T> cancellable = future.copy();
    try (var _ = onCancel(() -> cancellable.cancel(false))) {
      return cancellable.join();
    } catch (RuntimeException failure) {
      throwIfCancelled();
      throw new QueryException(QueryError.fromThrowable(failure), failure);
    }
  }

  /**
   * Runs {@code action} with a token that follows this one, and is also cancelled with {@code
   * timeoutError} after {@code timeoutMillis}.
   */
  public <T> T runWithTimeout(
      long timeoutMillis,
      Supplier<QueryError> timeoutError,
      Function<CancellationToken, T> action) {
    var child = new CancellationToken();
    try (var _ =
            Timeouts.scheduleTask(
                Duration.ofMillis(timeoutMillis), () -> child.cancel(timeoutError.get()));
        var _ = onCancel(() -> child.cancel(Objects.requireNonNull(reason)))) {
      return action.apply(child);
    }
  }

  /** Like {@link #runWithTimeout}, for a {@code statement_timeout}, which is 0 for none. */
  public <T> T runWithStatementTimeout(long timeoutMillis, Function<CancellationToken, T> action) {
    return timeoutMillis > 0
        ? runWithTimeout(timeoutMillis, () -> STATEMENT_TIMEOUT, action)
        : action.apply(this);
  }

  /** Runs {@code task} on a virtual thread and waits for it. A cancellation ends only the wait. */
  public <T> T awaitTask(Supplier<T> task) {
    throwIfCancelled();
    return await(CompletableFuture.supplyAsync(task, Thread::startVirtualThread));
  }

  public void awaitTask(Runnable task) {
    var _ =
        awaitTask(() -> {
          task.run();
          return true;
        });
  }

  private synchronized void removeCallback(Runnable callback) {
    callbacks.remove(callback);
  }
}
