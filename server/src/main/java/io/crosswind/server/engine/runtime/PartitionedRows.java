package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Splits rows among spools, which spill past the user's memory budget. Thread-safe. */
public final class PartitionedRows implements AutoCloseable {
  /** The fan-out of an operator that partitions its input to fit its caches or its memory. */
  public static final int OPERATOR_PARTITION_COUNT = 64;

  private static final int MAX_BUFFERED_ROW_COUNT = 65_536;
  private static final int MIN_PARTITION_BATCH_ROW_COUNT = 4_096;
  private static final long MAX_BUFFERED_BYTE_COUNT = 2 << 20;
  private static final long UNRESERVED_BUFFER_BYTE_COUNT = 64 << 10;

  private final List<Spool> spools;
  private final Partitioner partitioner;
  private final UnaryOperator<Batch> projection;
  private final BatchBuffer buffer;
  private final MemoryReservation memory;
  private long reservedByteCount;
  private boolean isClosed;

  /** Returns the partition index of each row. */
  public interface Partitioner {
    int[] assignRows(Batch batch);
  }

  /** The spools get the columns that {@code projection} selects. */
  public PartitionedRows(
      StageContext context,
      int partitionCount,
      Partitioner partitioner,
      UnaryOperator<Batch> projection) {
    spools = Stream.generate(context::createSpool).limit(partitionCount).toList();
    this.partitioner = partitioner;
    this.projection = projection;
    memory = context.createReservation();
    buffer =
        new BatchBuffer(
            Math.min(MAX_BUFFERED_ROW_COUNT, partitionCount * MIN_PARTITION_BATCH_ROW_COUNT),
            MAX_BUFFERED_BYTE_COUNT);
  }

  /** {@code depth} is the number of times that the operator has already partitioned the rows. */
  public static PartitionedRows createForOperator(
      StageContext context, List<KeyColumn> keys, int depth) {
    return new PartitionedRows(
        context,
        OPERATOR_PARTITION_COUNT,
        batch -> assignOperatorPartitions(Keys.encodeRows(batch, keys).computeHashes(), depth),
        UnaryOperator.identity());
  }

  public static int[] assignOperatorPartitions(long[] hashes, int depth) {
    return assignPartitions(hashes, depth + 1, OPERATOR_PARTITION_COUNT);
  }

  /** Partitions between nodes use {@code seed} 0, which no operator uses. */
  public static int[] assignPartitions(long[] hashes, int seed, int partitionCount) {
    int[] partitions = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      partitions[row] = Keys.computePartition(hashes[row], seed, partitionCount);
    }
    return partitions;
  }

  /** Returns the rows of each partition, in ascending order. */
  public static int[][] groupRows(int[] partitions, int partitionCount) {
    int[] counts = new int[partitionCount];
    for (int partition : partitions) {
      counts[partition]++;
    }
    int[][] rows = new int[partitionCount][];
    Arrays.setAll(rows, partition -> new int[counts[partition]]);
    for (int row = partitions.length - 1; row >= 0; row--) {
      rows[partitions[row]][--counts[partitions[row]]] = row;
    }
    return rows;
  }

  public void addBatch(Batch batch) {
    scatterRows(bufferBatch(batch));
  }

  /** Ends the spools. No {@link #addBatch} may be running. */
  public void finish() {
    scatterRows(buffer.takeBatches());
    releaseBuffer();
    spools.forEach(Spool::finish);
  }

  public List<Spool> listSpools() {
    return spools;
  }

  @Override
  public void close() {
    releaseBuffer();
    spools.forEach(Spool::close);
  }

  /** Returns the batches to scatter now, because the buffer is full or gets no more memory. */
  private synchronized List<Batch> bufferBatch(Batch batch) {
    List<Batch> batches = buffer.addBatch(batch);
    long missingByteCount =
        buffer.getByteCount() - UNRESERVED_BUFFER_BYTE_COUNT - reservedByteCount;
    if (missingByteCount <= 0) {
      return batches;
    }
    if (isClosed || !memory.tryGrowBuffer(missingByteCount)) {
      return buffer.takeBatches();
    }
    reservedByteCount += missingByteCount;
    return batches;
  }

  private synchronized void releaseBuffer() {
    isClosed = true;
    memory.close();
  }

  private void scatterRows(List<Batch> batches) {
    if (batches.isEmpty()) {
      return;
    }
    Batch batch = Batch.concatenate(batches);
    int[][] rows = groupRows(partitioner.assignRows(batch), spools.size());
    Batch projected = projection.apply(batch);
    for (int partition = 0; partition < rows.length; partition++) {
      if (rows[partition].length > 0) {
        spools.get(partition).append(projected.filterRows(rows[partition], rows[partition].length));
      }
    }
  }
}
