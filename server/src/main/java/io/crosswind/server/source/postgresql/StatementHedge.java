package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.SourceTiming;
import io.micrometer.core.instrument.Metrics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a short statement again on an idle connection when its answer is overdue. On a congested
 * path, TCP's timeouts cost up to ten round trips, and a second connection is an independent try.
 * The first run that has a row or has finished supplies all rows and the snapshot's report. See
 * journal/source-packed-rows.md.
 */
final class StatementHedge {
  /** The reason with which the slower run is cancelled. */
  static final QueryError LOST_RACE =
      QueryError.ofCancellation("another connection has answered the statement");

  /** One run of the statement. */
  interface Runner {
    SourceTiming executeStatement(
        boolean isHedge,
        Consumer<SnapshotReport> reportListener,
        Consumer<Batch> output,
        CancellationToken cancellation);
  }

  private final Runner runner;
  private final Consumer<SnapshotReport> reportListener;
  private final Consumer<Batch> output;
  private final long startNanos = System.nanoTime();
  private final Run first = new Run(false);
  private final Run hedge = new Run(true);
  private final AtomicReference<@Nullable Run> winner = new AtomicReference<>();
  private final CompletableFuture<SourceTiming> result = new CompletableFuture<>();

  StatementHedge(Runner runner, Consumer<SnapshotReport> reportListener, Consumer<Batch> output) {
    this.runner = runner;
    this.reportListener = reportListener;
    this.output = output;
  }

  /** Starts the second run after {@code delaySeconds} without a row, if {@code isAllowed} then. */
  SourceTiming executeStatement(
      double delaySeconds, BooleanSupplier isAllowed, CancellationToken cancellation) {
    try (var _ =
        cancellation.onCancel(() -> {
          first.token.cancel(cancellation.findReason().orElseThrow());
          hedge.token.cancel(cancellation.findReason().orElseThrow());
        })) {
      Thread.startVirtualThread(first::executeStatement);
      awaitResult(delaySeconds);
      if (winner.get() == null && isAllowed.getAsBoolean()) {
        Metrics.counter("crosswind.source.statement.hedges").increment();
        Thread.startVirtualThread(hedge::executeStatement);
        awaitResult(2 * delaySeconds);
        // If both runs are late, the statement is slow and not the path.
        first.tryClaim();
      }
      // The winner ends when it is cancelled, and no row may follow this method's return.
      return new CancellationToken().await(result);
    }
  }

  private void awaitResult(double timeoutSeconds) {
    result
        .handle((_, _) -> true)
        .completeOnTimeout(false, (long) (1e6 * timeoutSeconds), TimeUnit.MICROSECONDS)
        .join();
  }

  private final class Run {
    final CancellationToken token = new CancellationToken();
    private final boolean isHedge;
    private @Nullable SnapshotReport unpublishedReport;

    Run(boolean isHedge) {
      this.isHedge = isHedge;
    }

    void executeStatement() {
      double delaySeconds = isHedge ? (System.nanoTime() - startNanos) / 1e9 : 0;
      try {
        SourceTiming timing =
            runner.executeStatement(
                isHedge,
                taken -> unpublishedReport = taken,
                batch -> {
                  if (tryWin()) {
                    output.accept(batch);
                  }
                },
                token);
        if (tryWin()) {
          result.complete(timing.withQueueSeconds(timing.queueSeconds() + delaySeconds));
        }
      } catch (RuntimeException | Error failure) {
        // A hedge that fails before its first row changes nothing.
        if (isHedge ? equals(winner.get()) : tryWin()) {
          result.completeExceptionally(failure);
        }
      }
    }

    /** Makes this run the winner unless there is one. */
    void tryClaim() {
      if (winner.compareAndSet(null, this)) {
        (isHedge ? first : hedge).token.cancel(LOST_RACE);
      }
    }

    /** For the run's own thread, which publishes its report before its first row. */
    private boolean tryWin() {
      tryClaim();
      boolean hasWon = equals(winner.get());
      if (hasWon && unpublishedReport != null) {
        reportListener.accept(unpublishedReport);
        unpublishedReport = null;
      }
      return hasWon;
    }
  }
}
