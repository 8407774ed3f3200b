package io.crosswind.planner.cardinality;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Longs;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Guesses which columns are unique in a whole table. A plan that relies on it needs a guard. */
public final class UniqueColumns {
  private static final double MIN_DISTINCT_FRACTION = 0.99;

  /** Sampled bounds understate the range of a dense key. */
  private static final double MAX_VALUE_DENSITY = 1.05;

  private static final Cache<LogicalTable, Map<String, Boolean>> CACHE =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private UniqueColumns() {}

  /**
   * Returns whether at most one row of {@code table} is expected for any values of {@code names}.
   */
  public static boolean areLikelyUnique(LogicalTable table, Set<String> names) {
    return (!table.primaryKey().isEmpty() && names.containsAll(table.primaryKey()))
        || names.stream()
            .anyMatch(name ->
                CACHE
                    .get(table, _ -> new ConcurrentHashMap<>())
                    .computeIfAbsent(name, _ -> isLikelyUnique(table, name)));
  }

  private static boolean isLikelyUnique(LogicalTable table, String name) {
    return table.partitions().stream().allMatch(each -> isUniqueIn(each.table(), name))
        && !isRepeatedAcrossPartitions(table, name);
  }

  private static boolean isUniqueIn(SourceTable table, String name) {
    var column = new StoredColumn(table, name);
    return column.countDistinctValues() >= MIN_DISTINCT_FRACTION * table.rowCount();
  }

  /** Detects a key that each partition numbers for itself, by the bounds of its histograms. */
  private static boolean isRepeatedAcrossPartitions(LogicalTable table, String name) {
    Set<String> lowerBounds = new HashSet<>();
    List<Long> integerBounds = new ArrayList<>();
    double valueCount = 0;
    for (LogicalTable.Partition partition : table.partitions()) {
      ColumnStatistics statistics = partition.table().columnStatistics().get(name);
      if (statistics == null || statistics.histogramBounds().isEmpty()) {
        continue;
      }
      List<String> bounds = statistics.histogramBounds();
      if (!lowerBounds.add(bounds.getFirst())) {
        return true;
      }
      Long low = Longs.tryParse(bounds.getFirst());
      Long high = Longs.tryParse(bounds.getLast());
      if (low != null && high != null) {
        integerBounds.addAll(List.of(low, high));
        valueCount += statistics.distinctCount();
      }
    }
    var range = integerBounds.stream().mapToDouble(Long::doubleValue).summaryStatistics();
    return valueCount > 0 && valueCount > MAX_VALUE_DENSITY * (range.getMax() - range.getMin() + 1);
  }
}
