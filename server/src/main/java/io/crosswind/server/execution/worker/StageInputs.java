package io.crosswind.server.execution.worker;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Waits for the inputs of a stage. A SQL stage takes no slot until they are complete. */
final class StageInputs {
  /** A parameter is held in memory whole, on the gateway and at the source. */
  private static final long MAX_PARAMETER_BYTES = 128 << 20;

  private StageInputs() {}

  /** Returns the rows of a complete input that is to be sent to a source. */
  static List<Batch> collectParameter(List<Spool> spools, CancellationToken cancellation) {
    long byteCount = spools.stream().mapToLong(Spool::getByteCount).sum();
    if (byteCount > MAX_PARAMETER_BYTES) {
      throw new QueryException(
          QueryError.of(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  "the plan would send %d bytes of keys to a source; the limit is %d"
                      .formatted(byteCount, MAX_PARAMETER_BYTES))
              .withKind(QueryError.Kind.TRANSIENT));
    }
    List<Batch> batches = new ArrayList<>();
    spools.forEach(spool -> spool.openReader(cancellation).forEachBatch(batches::add));
    return batches;
  }

  /** Returns true once all inputs are complete, or false as soon as a required one ends empty. */
  static boolean awaitInputs(
      Stage stage, List<List<Spool>> inputs, CancellationToken cancellation) {
    return inputs.isEmpty() || cancellation.await(watchInputs(stage, inputs, cancellation));
  }

  /** Returns the future result of {@link #awaitInputs}. {@code inputs} must not be empty. */
  static CompletableFuture<Boolean> watchInputs(
      Stage stage, List<List<Spool>> inputs, CancellationToken cancellation) {
    CompletableFuture<Boolean> mayHaveRows = new CompletableFuture<>();
    AtomicInteger incompleteCount = new AtomicInteger(inputs.size());
    for (int index = 0; index < inputs.size(); index++) {
      List<Spool> spools = inputs.get(index);
      boolean isRequired = stage.isInputRequired(index);
      Thread.startVirtualThread(() -> {
        try {
          spools.forEach(spool -> spool.awaitFinished(cancellation));
          if (isRequired && spools.stream().allMatch(spool -> spool.getRowCount() == 0)) {
            mayHaveRows.complete(false);
          } else if (incompleteCount.decrementAndGet() == 0) {
            mayHaveRows.complete(true);
          }
        } catch (RuntimeException failure) {
          mayHaveRows.completeExceptionally(failure);
        }
      });
    }
    return mayHaveRows;
  }
}
