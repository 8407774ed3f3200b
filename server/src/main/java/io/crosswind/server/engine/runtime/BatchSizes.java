package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import java.util.Arrays;
import java.util.function.Consumer;

/** Limits the batches that operators create, in rows and in bytes. */
public final class BatchSizes {
  private static final int MAX_ROW_COUNT = 8_192;

  /** For the worst case, in which every row is as large as the largest. */
  private static final long MAX_BYTE_COUNT = 8 << 20;

  private BatchSizes() {}

  public static int computeMaxRowCount(long maxRowByteCount) {
    return Math.clamp(MAX_BYTE_COUNT / Math.max(1, maxRowByteCount), 1, MAX_ROW_COUNT);
  }

  /** Passes on the given {@code rows} of a batch of any size, in order. */
  public static void emitRows(StageContext context, Batch batch, int[] rows, Consumer<Batch> sink) {
    int maxRowCount = computeMaxRowCount(batch.getMaxRowByteCount());
    for (int start = 0; start < rows.length; start += maxRowCount) {
      context.checkProgress();
      int end = Math.min(rows.length, start + maxRowCount);
      sink.accept(batch.gather(Arrays.copyOfRange(rows, start, end), end - start));
    }
  }
}
