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
  private final boolean mayDiscardRows;
  private volatile CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
  private @Nullable PartitionedRows partitions;
  private boolean isAbandoned;
  private volatile boolean isDiscarded;

  /**
   * Reads nothing yet. {@code depth} is that of {@link PartitionedRows#createForOperator}. If
   * {@code mayDiscardRows}, it stops when the spill space is half full.
   */
  public ConcurrentPartitioner(
      StageContext context,
      RowSource input,
      List<KeyColumn> keys,
      int depth,
      boolean mayDiscardRows) {
    this.mayDiscardRows = mayDiscardRows;
    this.context = context;
    this.input = input;
    this.keys = keys;
    this.depth = depth;
  }

  /**
   * Starts to read the input, unless that has started or been abandoned. A failure ends the stage.
   */
  public synchronized void start() {
    if (partitions == null && !isAbandoned) {
      PartitionedRows rows = PartitionedRows.createForOperator(context, keys, depth);
      partitions = rows;
      completion =
          context.startDriver(() -> {
            try {
              input.produceRows(batch -> {
                if (isDiscarded) {
                  throw new EndOfDemand();
                }
                rows.addBatch(batch);
                if (mayDiscardRows && context.isDiskHalfFull()) {
                  discardRows();
                }
              });
              context.runTask(Integer.MAX_VALUE, rows::finish);
            } catch (EndOfDemand _) {
              rows.close();
            }
          });
    }
  }

  /** Returns whether the input is unread, and then leaves it so. */
  public synchronized boolean tryAbandon() {
    isAbandoned = partitions == null;
    return isAbandoned;
  }

  /** Stops reading at the next batch. */
  public void discardRows() {
    isDiscarded = true;
  }

  /** Returns whether the result of {@link #finish} lacks rows. */
  public boolean hasDiscardedRows() {
    return isDiscarded;
  }

  /** Waits for the partitions of all rows. Only the main driver calls this. */
  public PartitionedRows finish() {
    start();
    awaitDriver();
    return Objects.requireNonNull(findPartitions());
  }

  /** Waits until the input is no longer being read. Only the main driver calls this. */
  public void awaitDriver() {
    context.awaitDriver(completion);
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
