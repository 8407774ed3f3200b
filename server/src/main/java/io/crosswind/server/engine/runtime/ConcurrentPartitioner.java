package io.crosswind.server.engine.runtime;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.engine.key.KeyColumn;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Partitions an operator's input on a driver of its own, while the main driver still reads another
 * input. Thread-safe.
 */
public final class ConcurrentPartitioner implements AutoCloseable {
  private final StageContext context;
  private final RowSource input;
  private final List<KeyColumn> keys;
  private final int depth;

  private volatile CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
  private @Nullable PartitionedRows partitions;
  private boolean isAbandoned;

  /** Reads nothing yet. {@code depth} is that of {@link PartitionedRows#createForOperator}. */
  public ConcurrentPartitioner(
      StageContext context, RowSource input, List<KeyColumn> keys, int depth) {
    this.context = context;
    this.input = input;
    this.keys = keys;
    this.depth = depth;
  }

  /**
   * Starts to read the input, and returns false if that has started or been abandoned before. A
   * failure ends the stage.
   */
  public synchronized boolean tryStart() {
    if (partitions != null || isAbandoned) {
      return false;
    }
    PartitionedRows rows = PartitionedRows.createForOperator(context, keys, depth);
    partitions = rows;
    completion =
        context.startDriver(() -> {
          input.produceRows(rows::addBatch);
          context.runTask(Integer.MAX_VALUE, rows::finish);
        });
    return true;
  }

  /** Returns whether the input is unread, and then leaves it so. */
  public synchronized boolean tryAbandon() {
    isAbandoned = partitions == null;
    return isAbandoned;
  }

  /** Waits for the partitions of all rows. Only the main driver calls this. */
  public PartitionedRows finish() {
    var _ = tryStart();
    context.awaitDriver(completion);
    return Objects.requireNonNull(findPartitions());
  }

  /** The input is unfinished only if the main driver has failed. */
  @Override
  public void close() {
    try (PartitionedRows rows = findPartitions()) {
      if (rows != null && !completion.isDone()) {
        context
            .getCancellation()
            .cancel(QueryError.ofCancellation("another input of the stage has failed"));
        completion.join();
      }
    }
  }

  private synchronized @Nullable PartitionedRows findPartitions() {
    return partitions;
  }
}
