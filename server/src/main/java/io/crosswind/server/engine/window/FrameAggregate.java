package io.crosswind.server.engine.window;

import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.engine.aggregate.Accumulator;
import io.crosswind.server.engine.aggregate.AggregateInput;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.runtime.BatchSizes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * An aggregate over each row's frame. Frames only move forward, so a frame is a suffix of the rows
 * before a pivot plus a prefix of those after it. When a frame starts past the pivot, the pivot
 * moves to its end. Each row is thus merged a constant number of times, and nothing is subtracted.
 */
record FrameAggregate(WindowFrame frame, AggregateInput input, Supplier<Accumulator> factory)
    implements WindowFunction {

  @Override
  public ColumnVector evaluate(SortedWindow window, WindowMemory memory) {
    int rowCount = window.getRowCount();
    int[] starts = window.findFrameBounds(frame, false);
    int[] ends = window.findFrameBounds(frame, true);
    Accumulator values = factory.get();

    Accumulator suffixes = factory.get();
    Accumulator prefixes = factory.get();
    Accumulator results = factory.get();
    List<Accumulator> states = List.of(values, suffixes, prefixes, results);
    long maxRowByteCount = window.rows().getMaxRowByteCount();
    int stride = BatchSizes.computeMaxRowCount(maxRowByteCount);
    int[] framedRows = listFramedRows(starts, ends);
    memory.reserveGroups(values, rowCount);
    for (int start = 0; start < framedRows.length; start += stride) {
      int[] rows =
          Arrays.copyOfRange(framedRows, start, Math.min(framedRows.length, start + stride));
      input.addRows(RowFilter.viewRows(window.rows(), rows, rows.length), rows, values);
      memory.reserveStates(states);
    }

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
      if (resultCount % stride == 0) {
        memory.reserveStates(states);
      }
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
    return memory.gatherValues(
        memory.computeColumn(resultCount, maxRowByteCount, results::computeResults), resultIndexes);
  }

  /** PostgreSQL evaluates the argument and the filter only for rows that are in some frame. */
  private static int[] listFramedRows(int[] starts, int[] ends) {
    int[] rows = new int[starts.length];
    int count = 0;
    int nextRow = 0;
    for (int index = 0; index < starts.length; index++) {
      for (int row = Math.max(nextRow, starts[index]); row < ends[index]; row++) {
        rows[count++] = row;
        nextRow = row + 1;
      }
    }
    return Arrays.copyOf(rows, count);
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
