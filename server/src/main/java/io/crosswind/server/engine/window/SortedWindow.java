package io.crosswind.server.engine.window;

import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeySorter;
import io.crosswind.server.engine.key.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whole window partitions, in window order. Peers are the rows of one partition with equal order
 * keys. Each array has one element for each row, and ends are exclusive.
 */
public record SortedWindow(
    Batch rows, int[] partitionStarts, int[] partitionEnds, int[] peerStarts, int[] peerEnds) {

  public static SortedWindow sortRows(
      Batch rows, List<KeyColumn> partitionKeys, List<KeyColumn> orderKeys) {
    Keys keys =
        Keys.encodeRows(rows, Stream.concat(partitionKeys.stream(), orderKeys.stream()).toList());
    int[] order = KeySorter.sortRows(keys);
    int[] peerStarts = findRunStarts(keys, order);
    int[] partitionStarts =
        orderKeys.isEmpty()
            ? peerStarts
            : findRunStarts(Keys.encodeRows(rows, partitionKeys), order);
    return new SortedWindow(
        rows.gather(order, order.length),
        partitionStarts,
        findRunEnds(partitionStarts),
        peerStarts,
        findRunEnds(peerStarts));
  }

  int getRowCount() {
    return rows.rowCount();
  }

  /** Returns the first row of each row's frame or, if {@code isEnd}, the row after its last. */
  int[] findFrameBounds(WindowFrame frame, boolean isEnd) {
    WindowFrame.Bound bound = isEnd ? frame.end() : frame.start();
    if (bound.kind() == WindowFrame.BoundKind.UNBOUNDED_PRECEDING) {
      return partitionStarts;
    }
    if (bound.kind() == WindowFrame.BoundKind.UNBOUNDED_FOLLOWING) {
      return partitionEnds;
    }
    if (frame.unit() != WindowFrame.Unit.ROWS) {
      return isEnd ? peerEnds : peerStarts;
    }
    long distance =
        bound.offset() == null
            ? 0
            : Math.min(
                Integer.MAX_VALUE, Long.parseLong(JavaFunction.getConstantText(bound.offset())));
    long shift =
        (bound.kind() == WindowFrame.BoundKind.PRECEDING ? -distance : distance) + (isEnd ? 1 : 0);
    int[] bounds = new int[getRowCount()];
    Arrays.setAll(bounds, row -> Math.clamp(row + shift, partitionStarts[row], partitionEnds[row]));
    return bounds;
  }

  private static int[] findRunStarts(Keys keys, int[] order) {
    int[] starts = new int[order.length];
    for (int row = 1; row < order.length; row++) {
      starts[row] = keys.compareRows(order[row - 1], keys, order[row]) == 0 ? starts[row - 1] : row;
    }
    return starts;
  }

  private static int[] findRunEnds(int[] starts) {
    int[] ends = new int[starts.length];
    for (int row = starts.length - 1; row >= 0; row--) {
      ends[row] =
          row + 1 < starts.length && starts[row + 1] == starts[row] ? ends[row + 1] : row + 1;
    }
    return ends;
  }
}
