package io.crosswind.server.engine.window;

import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.aggregate.Accumulator;
import io.crosswind.server.engine.aggregate.AggregateInput;
import java.util.function.Supplier;

/**
 * An aggregate over each row's frame. Frames only move forward, so a frame is a suffix of the rows
 * before a pivot plus a prefix of those after it. When a frame starts past the pivot, the pivot
 * moves to its end. Each row is thus merged a constant number of times, and nothing is subtracted.
 */
record FrameAggregate(WindowFrame frame, AggregateInput input, Supplier<Accumulator> factory)
    implements WindowFunction {

  @Override
  public ColumnVector evaluate(SortedWindow window) {
    int rowCount = window.getRowCount();
    int[] starts = window.findFrameBounds(frame, false);
    int[] ends = window.findFrameBounds(frame, true);
    Accumulator values = factory.get();
    values.ensureCapacity(rowCount);
    input.addRows(window.rows(), Vectors.listRows(0, rowCount), values);

    Accumulator suffixes = factory.get();
    Accumulator prefixes = factory.get();
    Accumulator results = factory.get();
    int[] resultIndexes = new int[rowCount];
    int resultCount = 0;
    int prefixIndex = -1;
    int pivot = -1;
    int prefixEnd = 0;
    for (int row = 0; row < rowCount; row++) {
      int start = starts[row];
      int end = ends[row];
      if (row > 0 && start == starts[row - 1] && end == ends[row - 1]) {
        resultIndexes[row] = resultCount - 1;
        continue;
      }
      resultIndexes[row] = resultCount;
      results.ensureCapacity(++resultCount);
      if (start >= end) {
        continue;
      }
      if (start > pivot) {
        pivot = frame.start().kind() == WindowFrame.BoundKind.UNBOUNDED_PRECEDING ? start : end;
        prefixEnd = pivot;
        prefixes.ensureCapacity(++prefixIndex + 1);
        computeSuffixes(values, start, pivot, suffixes);
      }
      for (; prefixEnd < end; prefixEnd++) {
        prefixes.mergeGroup(prefixIndex, values, prefixEnd);
      }
      if (start < pivot) {
        results.mergeGroup(resultCount - 1, suffixes, start);
      }
      results.mergeGroup(resultCount - 1, prefixes, prefixIndex);
    }
    return results.computeResults(0, resultCount).gather(resultIndexes, rowCount);
  }

  private static void computeSuffixes(
      Accumulator values, int start, int pivot, Accumulator suffixes) {
    for (int row = pivot - 1; row >= start; row--) {
      suffixes.ensureCapacity(pivot);
      suffixes.mergeGroup(row, values, row);
      if (row + 1 < pivot) {
        suffixes.mergeGroup(row, suffixes, row + 1);
      }
    }
  }
}
