package io.crosswind.server.execution.worker;

import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Checks a stage's validity range for input rows where the stage runs. Far above it, the stage
 * waits until the coordinator has either cancelled it or lifted the limit.
 */
final class InputHold {
  /** A coordinator that is overloaded or cut off delays the stage by at most this. */
  private static final long MAX_HOLD_MILLIS = 1_000;

  private final CompletableFuture<Boolean> lift = new CompletableFuture<>();
  private final long maxRowCount;

  InputHold(long maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  void updateLimit(long newMaxRowCount) {
    if (newMaxRowCount > maxRowCount) {
      lift.complete(true);
    }
  }

  /** {@code inputs} must be complete. */
  void awaitPermission(List<List<Spool>> inputs, CancellationToken cancellation) {
    // Two inputs may be projections of one producer, whose rows the limit counts once.
    for (List<Spool> spools : inputs) {
      if (spools.stream().mapToLong(Spool::getRowCount).sum() > maxRowCount && !lift.isDone()) {
        Metrics.counter("crosswind.stage.holds").increment();
        cancellation.await(lift.completeOnTimeout(false, MAX_HOLD_MILLIS, TimeUnit.MILLISECONDS));
      }
    }
  }
}
