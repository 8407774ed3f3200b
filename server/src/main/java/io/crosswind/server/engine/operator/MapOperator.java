package io.crosswind.server.engine.operator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.runtime.BatchSizes;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolPosition;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A filter or a projection: {@code function} maps each row to at most one row.
 *
 * @param newColumnCount how many columns {@code function} computes, which limits the rows of a call
 */
public record MapOperator(RowSource input, UnaryOperator<Batch> function, int newColumnCount)
    implements RowSource {
  /** A computed value is assumed to take this much more than its input row. */
  private static final long NEW_VALUE_BYTE_COUNT = 64;

  public MapOperator(RowSource input, UnaryOperator<Batch> function) {
    this(input, function, 0);
  }

  @Override
  public void produceRows(Consumer<Batch> sink) {
    input.produceRows(batch -> {
      int stride =
          newColumnCount <= 1
              ? batch.rowCount()
              : BatchSizes.computeMaxRowCount(
                  newColumnCount
                      * (NEW_VALUE_BYTE_COUNT + batch.getExpandedByteCount() / batch.rowCount()));
      for (int start = 0; start < batch.rowCount(); start += stride) {
        mapBatch(batch.sliceRows(start, Math.min(batch.rowCount(), start + stride)), sink);
      }
    });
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
  public void setRetained(boolean isRetained) {
    input.setRetained(isRetained);
  }

  @Override
  public void onCompletion(LongConsumer action) {
    input.onCompletion(action);
  }

  @Override
  public Optional<SpoolPosition> findArrivedRows() {
    return input.findArrivedRows();
  }

  @Override
  public RowSource sliceRows(SpoolPosition start, @Nullable SpoolPosition end, boolean isLast) {
    return new MapOperator(input.sliceRows(start, end, isLast), function, newColumnCount);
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
