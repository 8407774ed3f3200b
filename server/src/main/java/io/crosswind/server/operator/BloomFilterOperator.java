package io.crosswind.server.operator;

import io.crosswind.planner.plan.Projection;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.TextColumn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds and probes Bloom filters whose bits for one key lie in one word, so that a probe costs one
 * cache miss. A filter is one value of a batch. Past the memory budget it is a filter that passes
 * every key.
 */
final class BloomFilterOperator {
  /** With 6 bits set for each key, about 0.5% of the other keys pass. */
  private static final int KEYS_PER_WORD = 4;

  private static final int BITS_PER_KEY = 6;
  private static final int BIT_INDEX_BIT_COUNT = 6;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Keeps a filter within the size limit of a message between nodes. */
  private static final int MAX_KEY_COUNT = 1 << 25;

  private BloomFilterOperator() {}

  /** Writes one filter of the rows of {@code keys} that have no NULL, unless there are none. */
  static void buildFilter(
      OperatorContext context, BatchSource keys, int columnCount, BatchBuilder output) {
    var key = new RowKey(Projection.ofAllColumns(columnCount).columns());
    long[] hashes = new long[0];
    int keyCount = 0;
    try (var memory = new MemoryReservation(context.memoryBudget())) {
      for (Batch batch = keys.readBatch(); batch != null; batch = keys.readBatch()) {
        int requiredCount = keyCount + batch.rowCount();
        if (requiredCount > hashes.length) {
          if (requiredCount > MAX_KEY_COUNT || !memory.tryGrowTo(2L * Long.BYTES * requiredCount)) {
            writeFilter(createFullFilter(), output);
            return;
          }
          hashes = Arrays.copyOf(hashes, 2 * requiredCount);
        }
        key.setBatch(batch);
        for (int row = 0; row < batch.rowCount(); row++) {
          if (!key.hasNull(row)) {
            hashes[keyCount++] = computeHash(key, row);
          }
        }
      }
      if (keyCount > 0) {
        long[] words = new long[Math.ceilDiv(keyCount, KEYS_PER_WORD)];
        for (int index = 0; index < keyCount; index++) {
          words[computeWordIndex(hashes[index], words)] |= computeMask(hashes[index]);
        }
        writeFilter(words, output);
      }
    }
  }

  /** Copies the rows whose {@code keyColumns} may be in one of {@code filters}. */
  static void filterRows(
      OperatorContext context,
      BatchSource rows,
      List<Integer> keyColumns,
      BatchSource filters,
      BatchBuilder output) {
    try (var memory = new MemoryReservation(context.memoryBudget())) {
      long[][] filterWords = readFilters(filters, memory).toArray(long[][]::new);
      var key = new RowKey(keyColumns);
      rows.forEachBatch(batch -> {
        context.cancellation().throwIfCancelled();
        key.setBatch(batch);
        for (int row = 0; row < batch.rowCount(); row++) {
          if (!key.hasNull(row) && mayContain(filterWords, computeHash(key, row))) {
            output.copyRow(batch, row);
          }
        }
      });
    }
  }

  private static List<long[]> readFilters(BatchSource filters, MemoryReservation memory) {
    List<long[]> filterWords = new ArrayList<>();
    long byteCount = 0;
    for (Batch batch = filters.readBatch(); batch != null; batch = filters.readBatch()) {
      TextColumn column = batch.columns().getFirst();
      for (int row = 0; row < batch.rowCount(); row++) {
        byteCount += column.getLength(row);
        if (!memory.tryGrowTo(byteCount)) {
          return List.of(createFullFilter());
        }
        long[] words = new long[column.getLength(row) / Long.BYTES];
        ByteBuffer.wrap(column.getBytes(), column.getOffset(row), column.getLength(row))
            .asLongBuffer()
            .get(words);
        filterWords.add(words);
      }
    }
    return filterWords;
  }

  private static void writeFilter(long[] words, BatchBuilder output) {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * words.length);
    bytes.asLongBuffer().put(words);
    output.setValue(0, bytes.array(), 0, bytes.capacity());
    output.finishRow();
  }

  private static long[] createFullFilter() {
    return new long[] {-1L};
  }

  private static boolean mayContain(long[][] filterWords, long hash) {
    long mask = computeMask(hash);
    for (long[] words : filterWords) {
      if ((words[computeWordIndex(hash, words)] & mask) == mask) {
        return true;
      }
    }
    return false;
  }

  private static long computeHash(RowKey key, int row) {
    key.loadRow(row);
    return ((long) key.computeHash(1) << Integer.SIZE) | Integer.toUnsignedLong(key.computeHash(2));
  }

  private static int computeWordIndex(long hash, long[] words) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length);
  }

  private static long computeMask(long hash) {
    long bitIndexes = hash * MULTIPLIER;
    long mask = 0;
    for (int count = 0; count < BITS_PER_KEY; count++) {
      mask |= 1L << (bitIndexes >>> (Long.SIZE - BIT_INDEX_BIT_COUNT));
      bitIndexes <<= BIT_INDEX_BIT_COUNT;
    }
    return mask;
  }
}
