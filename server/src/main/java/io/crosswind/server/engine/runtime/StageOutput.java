package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import java.util.List;
import java.util.function.Consumer;

/** Joins small batches and splits large ones, in order. Thread-safe. */
public final class StageOutput {
  private static final int MIN_ROW_COUNT = 2_048;
  private static final long MIN_BYTE_COUNT = 128 << 10;
  private static final long MAX_BYTE_COUNT = 1 << 20;

  private final BatchBuffer buffer = new BatchBuffer(MIN_ROW_COUNT, MIN_BYTE_COUNT);
  private final Consumer<Batch> target;

  public StageOutput(Consumer<Batch> target) {
    this.target = target;
  }

  public void addBatch(Batch batch) {
    List<Batch> batches;
    synchronized (this) {
      batches = buffer.addBatch(batch);
    }
    emitBatches(batches);
  }

  /** Passes on the buffered rows. A concurrent {@link #addBatch} passes its rows on after them. */
  public synchronized void flush() {
    emitBatches(buffer.takeBatches());
  }

  private void emitBatches(List<Batch> batches) {
    if (!batches.isEmpty()) {
      emitBatch(Batch.concatenate(batches));
    }
  }

  private void emitBatch(Batch batch) {
    int rowCount = batch.rowCount();
    if (rowCount > 1 && batch.getExpandedByteCount() > MAX_BYTE_COUNT) {
      emitBatch(batch.sliceRows(0, rowCount / 2));
      emitBatch(batch.sliceRows(rowCount / 2, rowCount));
    } else {
      target.accept(batch);
    }
  }
}
