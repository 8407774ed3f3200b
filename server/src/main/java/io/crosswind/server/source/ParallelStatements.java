package io.crosswind.server.source;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one stage, which run side by side into one output. The first failure cancels
 * the others. Closing waits for all of them.
 */
final class ParallelStatements implements AutoCloseable {
  /** Runs one statement in a slot. */
  interface Executor {
    SourceTiming executeStatement(
        SourceStatement statement,
        StatementListener listener,
        Consumer<Batch> output,
        CancellationToken cancellation);
  }

  private final Executor executor;
  private final StatementListener listener;
  private final Consumer<Boolean> pauseListener;
  private final Consumer<Batch> output;
  private final CancellationToken token = new CancellationToken();
  private final CancellationToken.Registration registration;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicBoolean hasStarted = new AtomicBoolean();

  /** {@code pauseListener} gets each statement's {@link StatementListener#setPaused}. */
  ParallelStatements(
      Executor executor,
      StatementListener listener,
      Consumer<Boolean> pauseListener,
      Consumer<Batch> output,
      CancellationToken cancellation) {
    this.pauseListener = pauseListener;
    this.executor = executor;
    this.listener = listener;
    this.output = output;
    registration =
        cancellation.onCancel(() -> token.cancel(cancellation.findReason().orElseThrow()));
  }

  /** Fires when the stage is cancelled or one of its statements fails. */
  CancellationToken getToken() {
    return token;
  }

  /** Starts {@code statement}. The calls of {@code onSuccess} do not overlap. */
  void startStatement(SourceStatement statement, Consumer<SourceTiming> onSuccess) {
    startStatement(statement, _ -> {}, onSuccess);
  }

  /** {@code recorder} gets each batch too. */
  void startStatement(
      SourceStatement statement, Consumer<Batch> recorder, Consumer<SourceTiming> onSuccess) {
    threads.execute(() -> {
      try {
        SourceTiming timing =
            executor.executeStatement(
                statement, createListener(), batch -> appendBatch(batch, recorder), token);
        synchronized (this) {
          onSuccess.accept(timing);
        }
      } catch (RuntimeException | Error failure) {
        token.cancel(QueryError.fromThrowable(failure));
      }
    });
  }

  /** Throws the first failure. */
  @Override
  public void close() {
    threads.close();
    registration.close();
    token.throwIfCancelled();
  }

  private synchronized void appendBatch(Batch batch, Consumer<Batch> recorder) {
    output.accept(batch);
    recorder.accept(batch);
  }

  private StatementListener createListener() {
    return new StatementListener() {
      @Override
      public void markRunning() {
        if (!hasStarted.getAndSet(true)) {
          listener.markRunning();
        }
      }

      @Override
      public void recordSample(boolean isWaitingForPath) {
        listener.recordSample(isWaitingForPath);
      }

      @Override
      public void setSnapshotTaken(boolean isTaken) {
        listener.setSnapshotTaken(isTaken);
      }

      @Override
      public void recordLockWait() {
        listener.recordLockWait();
      }

      @Override
      public @Nullable CompletableFuture<?> findBackpressure() {
        return listener.findBackpressure();
      }

      @Override
      public void setPaused(boolean isPaused) {
        pauseListener.accept(isPaused);
      }
    };
  }
}
