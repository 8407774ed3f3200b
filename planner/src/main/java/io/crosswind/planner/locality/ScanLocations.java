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
import java.util.regex.Pattern;

/** Finds the sources of a scan, and the partition column that decides between them. */
final class ScanLocations {
  private static final Cache<LogicalTable, Map<String, Set<String>>> LAYOUTS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private static final Pattern INTEGER_FORM = Pattern.compile("0|-?[1-9]\\d*");

  /** By type, texts of which no two denote the same value. */
  private static final Map<String, Pattern> CANONICAL_FORMS =
      Map.of(
          "smallint", INTEGER_FORM,
          "integer", INTEGER_FORM,
          "bigint", INTEGER_FORM,
          "numeric", INTEGER_FORM,
          "boolean", Pattern.compile("true|false"),
          "date", Pattern.compile("\\d{4}-\\d\\d-\\d\\d"),
          "uuid", Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"),
          "text", Pattern.compile("(?s).*"),
          "character varying", Pattern.compile("(?s).*"),
          "bpchar", Pattern.compile("(?s).*(?<! )"));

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
    Pattern form =
        table.columns().stream()
            .filter(column -> column.name().equals(table.partitionColumn()))
            .findFirst()
            .map(column -> CANONICAL_FORMS.get(Types.getBaseName(column.type())))
            .orElse(null);
    for (Partition partition : table.partitions()) {
      if (form == null
          || partition.values().isEmpty()
          // A row outside the values raises its error only if it reaches the result.
          || partition.table().mapping().hasGuardFlag()
          || !partition.values().stream()
              .allMatch(value -> form.matcher(value).matches() && seenValues.add(value))) {
        return Map.of();
      }
      layout
          .computeIfAbsent(partition.table().source(), _ -> new HashSet<>())
          .addAll(partition.values());
    }
    return layout;
  }
}
