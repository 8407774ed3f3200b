package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import java.util.ArrayList;
import java.util.List;

/** Collects batches until they are worth processing as one. Thread-safe. */
final class BatchBuffer {
  private final int maxRowCount;
  private final long maxByteCount;
  private List<Batch> batches = new ArrayList<>();
  private int rowCount;
  private long byteCount;

  BatchBuffer(int maxRowCount, long maxByteCount) {
    this.maxRowCount = maxRowCount;
    this.maxByteCount = maxByteCount;
  }

  /** Returns the collected batches if the buffer is now full, and otherwise none. */
  synchronized List<Batch> addBatch(Batch batch) {
    batches.add(batch);
    rowCount += batch.rowCount();
    byteCount += batch.getExpandedByteCount();
    return rowCount >= maxRowCount || byteCount >= maxByteCount ? takeBatches() : List.of();
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized List<Batch> takeBatches() {
    List<Batch> taken = batches;
    batches = new ArrayList<>();
    rowCount = 0;
    byteCount = 0;
    return taken;
  }
}
