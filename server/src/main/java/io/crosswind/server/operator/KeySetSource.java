package io.crosswind.server.operator;

import io.crosswind.planner.plan.Projection;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Drops rows that equal an earlier row. Past its memory limit, it lets some duplicates pass. */
final class KeySetSource implements BatchSource {
  private static final long MAX_TABLE_BYTE_COUNT = 32 << 20;

  private final BatchSource input;
  private final RowKey key;
  private final KeyTable seenKeys = new KeyTable();
  private final Deque<Batch> pendingBatches = new ArrayDeque<>();
  private final BatchBuilder builder;

  KeySetSource(BatchSource input, int columnCount) {
    this.input = input;
    key = new RowKey(Projection.ofAllColumns(columnCount).columns());
    builder = new BatchBuilder(columnCount, pendingBatches::add);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (pendingBatches.isEmpty()) {
      Batch batch = input.readBatch();
      if (batch == null) {
        return null;
      }
      copyNewRows(batch);
    }
    return pendingBatches.remove();
  }

  private void copyNewRows(Batch batch) {
    boolean isFull = seenKeys.getHeapByteCount() > MAX_TABLE_BYTE_COUNT;
    int nextId = seenKeys.getKeyCount();
    int[] ids = seenKeys.lookUpBatch(batch, key, !isFull);
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] == KeyTable.ABSENT || ids[row] == nextId) {
        builder.copyRow(batch, row);
        nextId++;
      }
    }
    builder.flush();
  }
}
