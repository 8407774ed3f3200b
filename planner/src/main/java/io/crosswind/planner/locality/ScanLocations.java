package io.crosswind.planner.locality;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.LogicalTable.Partition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the sources of a scan, and the partition column that decides between them. */
final class ScanLocations {
  private static final Cache<LogicalTable, Map<String, Set<String>>> LAYOUTS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private ScanLocations() {}

  static Location locateScan(Scan scan, Catalog catalog) {
    LogicalTable table = requireNonNull(catalog.tables().get(scan.table()));
    List<String> sources =
        scan.partitionIndexes().stream()
            .map(index -> table.partitions().get(index).table().source())
            .distinct()
            .toList();
    int keyIndex =
        table.partitionColumn() == null ? -1 : scan.columnNames().indexOf(table.partitionColumn());
    Map<String, Set<String>> layout = LAYOUTS.get(table, ScanLocations::createLayout);
    return keyIndex < 0
            || layout.isEmpty()
            || !Types.hasIdentityEquality(scan.columns().get(keyIndex).type())
        ? new Location(sources, Set.of(), Map.of(), false)
        : new Location(sources, Set.of(scan.columns().get(keyIndex)), layout, false);
  }

  /** Returns the proven values by source; empty unless they assign each value to one source. */
  private static Map<String, Set<String>> createLayout(LogicalTable table) {
    Map<String, Set<String>> layout = new HashMap<>();
    Set<String> seenValues = new HashSet<>();
    for (Partition partition : table.partitions()) {
      if (partition.values().isEmpty() || !partition.values().stream().allMatch(seenValues::add)) {
        return Map.of();
      }
      layout
          .computeIfAbsent(partition.table().source(), _ -> new HashSet<>())
          .addAll(partition.values());
    }
    return layout;
  }
}
