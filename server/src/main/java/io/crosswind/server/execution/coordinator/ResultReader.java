package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.execution.worker.Worker;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Reads an execution's result across plan switches. It withholds the first rows, because the plan
 * can be switched or retried only until a row has left; a small result is returned only when whole.
 */
final class ResultReader implements BatchSource {
  private static final long MAX_WITHHELD_BYTES = 1 << 20;

  private final Execution execution;
  private final Worker worker;
  private final Deque<Batch> withheldBatches = new ArrayDeque<>();
  private @Nullable BatchSource remainder;

  ResultReader(Execution execution, Worker worker) {
    this.execution = execution;
    this.worker = worker;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (remainder == null) {
      remainder = tryFinalizePlan(execution.getResultView());
    }
    return withheldBatches.isEmpty() ? remainder.readBatch() : withheldBatches.remove();
  }

  /** Returns the rows after the withheld ones, or null if the plan was switched meanwhile. */
  private @Nullable BatchSource tryFinalizePlan(ResultView view) {
    withheldBatches.clear();
    try {
      view.cancellation().throwIfCancelled();
      BatchSource source =
          worker.openStreams(execution.getId(), view.streamIds(), view.cancellation());
      long withheldByteCount = 0;
      while (withheldByteCount < MAX_WITHHELD_BYTES) {
        Batch batch = source.readBatch();
        if (batch == null) {
          return execution.finalizePlan(view) ? () -> null : null;
        }
        withheldBatches.add(batch);
        withheldByteCount += batch.getByteCount() + batch.rowCount();
      }
      return execution.finalizePlan(view) ? source : null;
    } catch (QueryException failure) {
      if (view.equals(execution.getResultView())) {
        throw failure;
      }
      return null;
    }
  }
}
