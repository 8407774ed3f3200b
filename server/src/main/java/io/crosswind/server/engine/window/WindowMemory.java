package io.crosswind.server.engine.window;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.aggregate.Accumulator;
import io.crosswind.server.engine.expression.ColumnReference;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.expression.VectorExpression;
import io.crosswind.server.engine.runtime.BatchSizes;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory of one window call. Only evaluation tells the size of arguments, states and results,
 * so they are computed in slices, and each slice is reserved before the next one is allocated.
 */
public final class WindowMemory implements AutoCloseable {
  private final StageContext context;
  private final MemoryReservation memory;
  private long stateByteCount;

  /** Computes the values from index {@code start} up to {@code end}. */
  interface SliceFunction {
    ColumnVector computeSlice(int start, int end);
  }

  public WindowMemory(StageContext context) {
    this.context = context;
    memory = context.createReservation();
  }

  static Batch viewSlice(Batch rows, int start, int end) {
    return RowFilter.viewRows(rows, Vectors.listRows(start, end), end - start);
  }

  ColumnVector evaluateExpression(VectorExpression expression, Batch rows) {
    if (expression instanceof ColumnReference) {
      return expression.evaluate(rows);
    }
    return computeColumn(
        rows.rowCount(),
        rows.getMaxRowByteCount(),
        (start, end) -> expression.evaluate(viewSlice(rows, start, end)));
  }

  /** {@code maxRowByteCount} is that of the rows from which {@code function} derives its values. */
  ColumnVector computeColumn(int rowCount, long maxRowByteCount, SliceFunction function) {
    int stride = BatchSizes.computeMaxRowCount(maxRowByteCount);
    List<ColumnVector> slices = new ArrayList<>();
    for (int start = 0; start < rowCount; start += stride) {
      slices.add(function.computeSlice(start, Math.min(rowCount, start + stride)));
      reserveBytes(slices.getLast().getHeapByteCount());
    }
    return concatenateVectors(slices);
  }

  ColumnVector concatenateVectors(List<ColumnVector> vectors) {
    reserveBytes(vectors.stream().mapToLong(ColumnVector::getExpandedByteCount).sum());
    return Vectors.concatenate(vectors);
  }

  /** See {@link ColumnVector#gather}. {@code rows} may repeat a large value any number of times. */
  ColumnVector gatherValues(ColumnVector values, int[] rows) {
    long byteCount = (long) (Integer.BYTES + Long.BYTES) * rows.length;
    if (values instanceof TextColumn text) {
      for (int row : rows) {
        byteCount += row < 0 ? 0 : text.getLength(row);
      }
    }
    reserveBytes(byteCount);
    return values.gather(rows, rows.length);
  }

  /** Makes room for {@code groupCount} groups in {@code accumulator}, which must be new. */
  void reserveGroups(Accumulator accumulator, int groupCount) {
    accumulator.ensureCapacity(1);
    long byteCount = accumulator.getHeapByteCount() * groupCount;
    reserveBytes(byteCount);
    stateByteCount += byteCount;
    accumulator.ensureCapacity(groupCount);
  }

  /** Reserves the growth of the call's {@code accumulators} since the previous invocation. */
  void reserveStates(List<Accumulator> accumulators) {
    long byteCount = accumulators.stream().mapToLong(Accumulator::getHeapByteCount).sum();
    reserveBytes(Math.max(0, byteCount - stateByteCount));
    stateByteCount = Math.max(stateByteCount, byteCount);
  }

  @Override
  public void close() {
    memory.close();
  }

  private void reserveBytes(long byteCount) {
    context.checkProgress();
    memory.grow(byteCount, "a window function");
  }
}
