package io.crosswind.server.engine.operator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.runtime.RowSource;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** A filter or a projection: {@code function} maps each row to at most one row. */
public record MapOperator(RowSource input, UnaryOperator<Batch> function) implements RowSource {

  @Override
  public void produceRows(Consumer<Batch> sink) {
    input.produceRows(batch -> mapBatch(batch, sink));
  }

  @Override
  public long getMaxRowCount() {
    return input.getMaxRowCount();
  }

  @Override
  public boolean isRescannable() {
    return input.isRescannable();
  }

  @Override
  public void onCompletion(LongConsumer action) {
    input.onCompletion(action);
  }

  @Override
  public void startEarlyBuilds(Consumer<Runnable> releaseCollector) {
    input.startEarlyBuilds(releaseCollector);
  }

  /** The rows before a failing one are passed on first, because they may satisfy a LIMIT. */
  private void mapBatch(Batch batch, Consumer<Batch> sink) {
    Batch mapped;
    try {
      mapped = function.apply(batch);
    } catch (QueryException failure) {
      if (batch.rowCount() == 1) {
        throw failure;
      }
      mapBatch(batch.sliceRows(0, batch.rowCount() / 2), sink);
      mapBatch(batch.sliceRows(batch.rowCount() / 2, batch.rowCount()), sink);
      return;
    }
    if (mapped.rowCount() > 0) {
      sink.accept(mapped);
    }
  }
}
