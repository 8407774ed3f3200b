package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.DictionaryVector;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.key.KeyColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds an operator's input in memory, and partitions it by hash from the moment when it no longer
 * fits. Thread-safe.
 */
public final class RowCollector implements AutoCloseable {
  /** For each byte of input: the batches, their concatenation, and keys or sorted copies. */
  private static final int WORKING_SET_FACTOR = 3;

  private static final int INDEX_BYTES_PER_ROW = 32;
  private static final int MIN_COMPRESSED_ROW_COUNT = 1_024;

  private final StageContext context;
  private final List<KeyColumn> keys;
  private final int depth;
  private final long maxRowCount;
  private final ToLongFunction<Batch> workingSet;
  private final MemoryReservation memory;
  private List<Batch> batches = new ArrayList<>();
  private long rowCount;
  private @Nullable PartitionedRows partitions;

  /** More than {@code maxRowCount} rows are partitioned even if they fit. */
  public RowCollector(StageContext context, List<KeyColumn> keys, int depth, long maxRowCount) {
    this(context, keys, depth, maxRowCount, RowCollector::estimateWorkingSet);
  }

  /** {@code workingSet} returns the memory that the operator needs for a batch. */
  public RowCollector(
      StageContext context,
      List<KeyColumn> keys,
      int depth,
      long maxRowCount,
      ToLongFunction<Batch> workingSet) {
    this.workingSet = workingSet;

    this.context = context;
    this.keys = keys;
    this.depth = depth;
    this.maxRowCount = maxRowCount;
    memory = context.createReservation();
  }

  /** Returns the memory that joining or sorting rows of this size takes. */
  public static long estimateWorkingSet(long rowCount, long byteCount) {
    return WORKING_SET_FACTOR * byteCount + INDEX_BYTES_PER_ROW * rowCount;
  }

  public static long estimateWorkingSet(Batch batch) {
    return estimateWorkingSet(batch.rowCount(), batch.getExpandedByteCount());
  }

  /** Returns the memory of one more hash table over rows with these {@code keys}. */
  public static long estimateIndexBytes(Batch keys) {
    // The encoded keys of each batch, and their concatenation.
    return 2 * keys.getExpandedByteCount() + (long) INDEX_BYTES_PER_ROW * keys.rowCount();
  }

  public void addBatch(Batch input) {
    Batch batch =
        input.rowCount() < context.scaleThreshold(MIN_COMPRESSED_ROW_COUNT)
            ? input
            : new Batch(
                input.rowCount(),
                input.vectors().stream().map(DictionaryVector::compressText).toList());
    List<Batch> displaced;
    PartitionedRows target;
    synchronized (this) {
      rowCount += batch.rowCount();
      batches.add(batch);
      if (partitions == null) {
        if (rowCount <= maxRowCount && memory.tryGrow(workingSet.applyAsLong(batch))) {
          return;
        }
        partitions = PartitionedRows.createForOperator(context, keys, depth);
      }
      target = partitions;
      displaced = batches;
      batches = new ArrayList<>();
    }
    for (Batch rows : displaced) {
      context.checkProgress();
      target.addBatch(rows);
    }
    if (displaced.size() > 1) {
      memory.releaseAll();
    }
  }

  /** Returns the finished partitions, or null if the rows are in {@link #listBatches}. */
  public synchronized @Nullable List<Spool> finishPartitions() {
    PartitionedRows finished = partitions;
    if (finished == null) {
      return null;
    }
    finished.finish();
    return finished.listSpools();
  }

  public synchronized List<Batch> listBatches() {
    return batches;
  }

  public synchronized boolean isPartitioned() {
    return partitions != null;
  }

  public synchronized long getRowCount() {
    return rowCount;
  }

  @Override
  public void close() {
    discardRows();
  }

  public synchronized void discardRows() {
    memory.close();
    batches = List.of();
    if (partitions != null) {
      partitions.close();
    }
  }
}
