package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.cost.SelectivityEstimator;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An index lookup of a value that is frequent in some partitions only, such as a large customer in
 * its own region. The statistics of the largest partition say nothing about it.
 *
 * @param busiest the partition with the most matching rows
 * @param sharesBySource each partition's matching rows, divided by those of {@code busiest}
 */
public record PartitionSkew(SourceTable busiest, Map<String, Double> sharesBySource) {
  /** Smaller differences are within the sampling error of the statistics. */
  private static final double MIN_SKEW_RATIO = 4;

  /** Returns null if {@code filters} select a similar fraction of each partition. */
  static @Nullable PartitionSkew findSkew(List<SourceTable> partitions, List<Expression> filters) {
    List<Expression> lookups =
        filters.stream().filter(filter -> isUnevenLookup(filter, partitions)).toList();
    if (lookups.isEmpty()) {
      return null;
    }
    Map<String, Double> selectivities = new HashMap<>();
    partitions.forEach(table ->
        selectivities.put(
            table.source(), SelectivityEstimator.estimateSelectivity(lookups, table)));
    if (Collections.max(selectivities.values())
        < MIN_SKEW_RATIO * Collections.min(selectivities.values())) {
      return null;
    }
    SourceTable busiest =
        Collections.max(
            partitions, Comparator.comparingDouble(table -> countMatches(table, selectivities)));
    Map<String, Double> shares = new HashMap<>();
    partitions.forEach(table ->
        shares.put(
            table.source(),
            countMatches(table, selectivities) / countMatches(busiest, selectivities)));
    return new PartitionSkew(busiest, shares);
  }

  /** Returns a shape under which the work model learns apart from {@code shape}. */
  public static long deriveShape(long shape) {
    return FragmentGraph.mixHashes(shape, PartitionSkew.class.getSimpleName().hashCode());
  }

  public double getShare(String source) {
    return sharesBySource.getOrDefault(source, 1.0);
  }

  public double sumShares() {
    return sharesBySource.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static double countMatches(SourceTable table, Map<String, Double> selectivities) {
    return Math.max(1, table.rowCount()) * selectivities.getOrDefault(table.source(), 1.0);
  }

  /** Compares texts, which is much cheaper than an estimate for each partition. */
  private static boolean isUnevenLookup(Expression filter, List<SourceTable> partitions) {
    if (!(filter instanceof Operator(var symbol, var left, var right)
        && symbol.equals("=")
        && removeCast(left) instanceof Column column
        && removeCast(right) instanceof Constant constant
        && constant.text() != null
        && partitions.getFirst().indexes().stream()
            .anyMatch(index -> index.columns().getFirst().equals(column.name())))) {
      return false;
    }
    DoubleSummaryStatistics frequencies =
        partitions.stream()
            .mapToDouble(table -> findFrequency(table, column.name(), constant.text()))
            .summaryStatistics();
    return frequencies.getMax() > MIN_SKEW_RATIO * frequencies.getMin();
  }

  /** Returns 0 unless {@code value} is one of the column's most common values. */
  private static double findFrequency(SourceTable table, String column, @Nullable String value) {
    ColumnStatistics statistics = table.columnStatistics().get(column);
    int index = statistics == null ? -1 : statistics.mostCommonValues().indexOf(value);
    return statistics == null || index < 0 ? 0 : statistics.mostCommonFrequencies().get(index);
  }

  private static Expression removeCast(Expression expression) {
    return expression instanceof Cast cast ? cast.operand() : expression;
  }
}
