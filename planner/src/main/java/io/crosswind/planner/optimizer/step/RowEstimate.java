package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.cost.DistinctCounts;
import java.util.ArrayList;
import java.util.List;

/** The expected rows of a query, and the idle seconds that computing them takes. */
public record RowEstimate(double rowCount, List<ValueEstimate> columns, double seconds) {
  /**
   * The values of a column or expression.
   *
   * @param distinctCount among the rows that are being estimated, which may be one partition's
   * @param maxDistinctCount over all partitions, after the filters on this very expression
   * @param domainSize the distinct values over all partitions before any filter
   * @param widthBytes the mean size as text
   */
  public record ValueEstimate(
      double distinctCount, double maxDistinctCount, double domainSize, double widthBytes) {
    static final ValueEstimate UNKNOWN = of(200, 12);

    static ValueEstimate of(double distinctCount, double widthBytes) {
      return new ValueEstimate(distinctCount, distinctCount, distinctCount, widthBytes);
    }

    ValueEstimate withDistinctCount(double count) {
      return new ValueEstimate(Math.max(1, count), maxDistinctCount, domainSize, widthBytes);
    }

    /** Returns the estimate after a filter that passes {@code fraction} of the values. */
    ValueEstimate restrictValues(double fraction) {
      return new ValueEstimate(
          Math.max(1, distinctCount * fraction),
          Math.max(1, maxDistinctCount * fraction),
          domainSize,
          widthBytes);
    }

    /** Returns the estimate after a filter on other columns. */
    ValueEstimate sampleRows(double rowCount, double fraction) {
      return fraction >= 1
          ? this
          : withDistinctCount(
              DistinctCounts.countRemainingValues(distinctCount, rowCount, fraction));
    }
  }

  public double getRowWidth() {
    double widthBytes = 1;
    for (ValueEstimate column : columns) {
      widthBytes += column.widthBytes();
    }
    return widthBytes;
  }

  /** Returns the estimate for {@code factor} times as many rows of the same kind. */
  public RowEstimate scaleRows(double factor) {
    double newRowCount = rowCount * factor;
    List<ValueEstimate> scaled = new ArrayList<>(columns.size());
    for (ValueEstimate column : columns) {
      double maxCount = Math.max(column.maxDistinctCount(), column.distinctCount());
      scaled.add(
          factor <= 1
              ? column.sampleRows(rowCount, factor)
              : column.withDistinctCount(Math.min(maxCount, column.distinctCount() * factor)));
    }
    return new RowEstimate(newRowCount, scaled, seconds);
  }
}
