package io.crosswind.server.engine.summary;

import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeyTable;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.MemoryReservation;
import java.util.Collections;
import java.util.List;

/** Drops rows that equal an earlier row. Past its memory limit, it lets some duplicates pass. */
public final class KeySet {
  private static final long MAX_TABLE_BYTE_COUNT = 32 << 20;

  private final List<KeyColumn> keys;
  private final KeyTable seenKeys = new KeyTable();

  private final MemoryReservation memory;
  private long reservedByteCount;
  private boolean isFull;

  public KeySet(Projection projection, MemoryReservation memory) {
    this.memory = memory;
    keys =
        KeyColumn.listLeadingColumns(
            projection.keySetTypes().isEmpty()
                ? Collections.nCopies(projection.columns().size(), VectorType.OPAQUE)
                : projection.keySetTypes());
  }

  public Batch selectNewRows(Batch batch) {
    int nextId = seenKeys.getKeyCount();
    int[] ids = seenKeys.findIds(Keys.encodeRows(batch, keys), !isFull);
    long byteCount = seenKeys.getHeapByteCount();
    isFull =
        isFull
            || byteCount >= MAX_TABLE_BYTE_COUNT
            || !memory.tryGrow(byteCount - reservedByteCount);
    reservedByteCount = byteCount;
    int[] rows = new int[ids.length];
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] == KeyTable.ABSENT || ids[row] == nextId) {
        rows[count++] = row;
        nextId++;
      }
    }
    return batch.filterRows(rows, count);
  }
}
