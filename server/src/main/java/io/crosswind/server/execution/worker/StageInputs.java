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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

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
              .withCause(QueryError.Cause.OVERSIZED_PARAMETERS));
    }
    List<Batch> batches = new ArrayList<>();
    spools.forEach(
        spool -> spool.openReader(cancellation).forEachBatch(batch -> batches.add(batch.toText())));
    return batches;
  }

  static long countBytes(List<List<Spool>> inputs) {
    return inputs.stream().flatMap(List::stream).mapToLong(Spool::getByteCount).sum();
  }

  /** Returns true once all inputs are complete, or false as soon as a required one ends empty. */
  static boolean awaitInputs(
      Stage stage, List<List<Spool>> inputs, CancellationToken cancellation) {
    return inputs.isEmpty() || cancellation.await(watchInputs(stage, inputs));
  }

  /** Returns the future result of {@link #awaitInputs}. {@code inputs} must not be empty. */
  static CompletableFuture<Boolean> watchInputs(Stage stage, List<List<Spool>> inputs) {
    CompletableFuture<Boolean> mayHaveRows = new CompletableFuture<>();
    var incompleteCount = new AtomicInteger(inputs.size());
    for (int index = 0; index < inputs.size(); index++) {
      List<Spool> spools = inputs.get(index);
      boolean isRequired = stage.isInputRequired(index);
      // One more than the spools, so that an input without producers completes too.
      var remainingCount = new AtomicInteger(spools.size() + 1);
      var rowCount = new AtomicLong();
      BiConsumer<Long, @Nullable Throwable> listener =
          (spoolRowCount, failure) -> {
            if (failure != null) {
              mayHaveRows.completeExceptionally(failure);
              return;
            }
            rowCount.addAndGet(spoolRowCount);
            if (remainingCount.decrementAndGet() > 0) {
              return;
            }
            if (isRequired && rowCount.get() == 0) {
              mayHaveRows.complete(false);
            } else if (incompleteCount.decrementAndGet() == 0) {
              mayHaveRows.complete(true);
            }
          };
      for (Spool spool : spools) {
        var _ = spool.getCompletion().whenComplete(listener);
      }
      listener.accept(0L, null);
    }
    return mayHaveRows;
  }
}
