package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeySorter;
import io.crosswind.server.engine.key.Keys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds that a join without equalities puts on a column of one input, the <i>point</i>. They are
 * treated as inclusive, and the join's residual checks them again.
 *
 * @param lower a column of the other input
 * @param upper likewise; null if there is no such bound
 */
public record RangeCondition(
    boolean isPointLeft, KeyColumn point, KeyColumn lower, @Nullable KeyColumn upper) {

  /** Points in ascending order, without NULLs. */
  record SortedPoints(Keys keys, int[] rows) {}

  /** The bounds of some rows. A row in {@code nulls} matches nothing. */
  record Bounds(int rowCount, Keys lower, @Nullable Keys upper, BitSet nulls) {}

  /** Receives the points at {@code pointRows[start, end)}, which lie within one row's bounds. */
  interface RangeConsumer {
    void acceptRange(int boundsRow, int[] pointRows, int start, int end);
  }

  SortedPoints sortPoints(Batch batch) {
    Keys keys = Keys.encodeRows(batch, List.of(point));
    int count = batch.rowCount() - batch.vectors().get(point.index()).getNulls().cardinality();
    return new SortedPoints(keys, Arrays.copyOf(KeySorter.sortRows(keys), count));
  }

  Bounds encodeBounds(Batch batch) {
    return new Bounds(
        batch.rowCount(),
        Keys.encodeRows(batch, List.of(lower)),
        upper == null ? null : Keys.encodeRows(batch, List.of(upper)),
        Keys.findNullRows(batch, Stream.of(lower, upper).filter(Objects::nonNull).toList()));
  }

  static void findRanges(SortedPoints points, Bounds bounds, RangeConsumer consumer) {
    for (int row = bounds.nulls().nextClearBit(0);
        row < bounds.rowCount();
        row = bounds.nulls().nextClearBit(row + 1)) {
      int start = countPointsBelow(points, bounds.lower(), row, 0);
      int end =
          bounds.upper() == null
              ? points.rows().length
              : countPointsBelow(points, bounds.upper(), row, 1);
      if (start < end) {
        consumer.acceptRange(row, points.rows(), start, end);
      }
    }
  }

  /** Counts the points whose comparison with the bound is less than {@code order}. */
  private static int countPointsBelow(SortedPoints points, Keys bounds, int row, int order) {
    int low = 0;
    int high = points.rows().length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (points.keys().compareRows(points.rows()[middle], bounds, row) < order) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
