package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import java.util.List;
import java.util.function.Consumer;

/** Rows that are in memory. */
public record BatchScan(StageContext context, List<Batch> batches) implements RowSource {

  @Override
  public void produceRows(Consumer<Batch> sink) {
    context.runTasks(batches.size(), getMaxRowCount(), index -> sink.accept(batches.get(index)));
  }

  @Override
  public long getMaxRowCount() {
    return batches.stream().mapToLong(Batch::rowCount).sum();
  }
}
