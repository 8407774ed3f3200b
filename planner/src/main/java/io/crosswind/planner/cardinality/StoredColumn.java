package io.crosswind.planner.cardinality;

import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A column of one partition, with the statistics that describe it. */
record StoredColumn(SourceTable table, String name) {
  static final double DEFAULT_DISTINCT_COUNT = 200;
  private static final double MIN_CLUSTERED_CORRELATION = 0.9;

  @Nullable ColumnStatistics findStatistics() {
    return table.columnStatistics().get(name);
  }

  @Nullable ColumnDistribution findDistribution() {
    return ColumnDistribution.findDistribution(table, name);
  }

  double getCorrelation() {
    ColumnStatistics statistics = findStatistics();
    return statistics == null ? 0 : statistics.correlation();
  }

  /** Returns whether the table is stored nearly in the order of this column. */
  boolean isClustered() {
    return Math.abs(getCorrelation()) >= MIN_CLUSTERED_CORRELATION;
  }

  boolean isUnique() {
    List<String> columns = List.of(name);
    return table.primaryKey().equals(columns)
        || table.indexes().stream()
            .anyMatch(index -> index.isUnique() && index.columns().equals(columns));
  }

  /** Without statistics, an index suggests that its first column is selective. */
  double countDistinctValues() {
    double rowCount = Math.max(1, table.rowCount());
    if (isUnique()) {
      return rowCount;
    }
    ColumnStatistics statistics = findStatistics();
    if (statistics != null) {
      return Math.clamp(statistics.distinctCount(), 1, rowCount);
    }
    return table.indexes().stream().anyMatch(index -> index.columns().getFirst().equals(name))
        ? Math.max(1, rowCount / 10)
        : Math.min(rowCount, DEFAULT_DISTINCT_COUNT);
  }
}
