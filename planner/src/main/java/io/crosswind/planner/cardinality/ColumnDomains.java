package io.crosswind.planner.cardinality;

import static java.util.Comparator.comparingDouble;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Combines the distinct values of a column over the partitions of a logical table. */
final class ColumnDomains {
  /** A column with more distinct values than this fraction of the rows differs by partition. */
  private static final double SCALING_DISTINCT_FRACTION = 0.1;

  private static final Cache<LogicalTable, Map<String, Domain>> CACHE =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** {@code overlap} is the mean number of partitions whose range of values includes a value. */
  record Domain(ValueCounts values, double overlap) {
    boolean hasDisjointRanges() {
      return overlap < 2;
    }
  }

  private ColumnDomains() {}

  static Domain getDomain(LogicalTable table, String columnName, ValueType type) {
    return CACHE
        .get(table, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(columnName, _ -> combinePartitions(table, columnName, type));
  }

  private static Domain combinePartitions(LogicalTable table, String name, ValueType type) {

    List<StoredColumn> columns =
        table.partitions().stream()
            .map(partition -> new StoredColumn(partition.table(), name))
            .toList();
    StoredColumn largest =
        Collections.max(columns, comparingDouble(column -> column.table().rowCount()));
    double maxCount = largest.countDistinctValues();
    double totalCount = columns.stream().mapToDouble(StoredColumn::countDistinctValues).sum();
    double low = Double.POSITIVE_INFINITY;
    double high = Double.NEGATIVE_INFINITY;
    double totalSpan = 0;
    for (StoredColumn column : columns) {
      ColumnDistribution distribution = column.findDistribution();
      if (distribution != null && !Double.isNaN(distribution.computeSpan())) {
        low = Math.min(low, distribution.getLowerBound());
        high = Math.max(high, distribution.getLowerBound() + distribution.computeSpan());
        totalSpan += distribution.computeSpan();
      }
    }
    double overlap = totalSpan > 0 ? Math.max(1, totalSpan / (high - low)) : columns.size();
    double domainSize =
        name.equals(table.partitionColumn())
                || maxCount > SCALING_DISTINCT_FRACTION * largest.table().rowCount()
            ? totalCount
            : totalCount / overlap;
    if (Types.isInteger(type) && totalSpan > 0 && maxCount < largest.table().rowCount()) {
      domainSize = Math.min(domainSize, high - low + 1);
    }
    domainSize = Math.max(domainSize, maxCount);
    return new Domain(
        new ValueCounts(
            domainSize,
            domainSize,
            totalCount / domainSize,
            WorkFormulas.estimateTextWidth(type, largest.findStatistics())),
        overlap);
  }
}
