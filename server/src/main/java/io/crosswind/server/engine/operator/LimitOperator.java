package io.crosswind.server.engine.operator;

import com.google.common.math.LongMath;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.runtime.EndOfDemand;
import io.crosswind.server.engine.runtime.RowSource;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Skips {@code offset} rows, passes on {@code count}, and then stops its input. */
public record LimitOperator(RowSource input, long offset, long count) implements RowSource {

  @Override
  public void produceRows(Consumer<Batch> sink) {
    if (count == 0) {
      return;
    }
    long end = LongMath.saturatedAdd(offset, count);
    var seenCount = new AtomicLong();
    var endOfDemand = new EndOfDemand();
    try {
      input.produceRows(batch -> {
        long first = seenCount.getAndAdd(batch.rowCount());
        int startRow = Math.clamp(offset - first, 0, batch.rowCount());
        int endRow = Math.clamp(end - first, 0, batch.rowCount());
        if (startRow < endRow) {
          sink.accept(batch.sliceRows(startRow, endRow));
        }
        if (first + batch.rowCount() >= end) {
          throw endOfDemand;
        }
      });
    } catch (EndOfDemand signal) {
      if (!signal.equals(endOfDemand)) {
        throw signal;
      }
    }
  }

  @Override
  public long getMaxRowCount() {
    return Math.min(count, input.getMaxRowCount());
  }
}
