package io.crosswind.server.catalog;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TableConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Finds unlisted partitions, and the tables and columns that a source lacks. */
final class PartitionWarnings {
  private final Map<String, SourceState> states;
  private final List<String> warnings = new ArrayList<>();

  /** By source, its tables by their names without a schema. */
  private final Map<String, ListMultimap<String, SourceTable>> storedTables = new TreeMap<>();

  /** The tables that an entry of {@code tables} reads, each with its source. */
  private final Set<Map.Entry<String, TableName>> listedTables = new HashSet<>();

  private PartitionWarnings(ClusterConfig config, Map<String, SourceState> states) {
    this.states = states;
    config
        .sources()
        .forEach(source -> {
          SourceState state = states.get(source.name());
          if (state != null && state.schema() != null) {
            storedTables.put(
                source.name(),
                Multimaps.index(state.schema().tables(), stored -> stored.name().name()));
          }
        });
  }

  static List<String> listWarnings(
      ClusterConfig config, Map<String, SourceState> states, Catalog catalog) {
    var finder = new PartitionWarnings(config, states);
    for (TableConfig table : config.tables()) {
      LogicalTable merged = catalog.tables().get(CatalogInputs.qualifyName(table));
      List<Column> columns = merged == null ? List.of() : merged.columns();
      table.partitions().forEach(partition -> finder.checkPartition(table, partition, columns));
    }
    config.tables().stream()
        .filter(table ->
            !table.isCopied() && (table.partitions().size() > 1 || table.partitionColumn() != null))
        .forEach(finder::checkUnlistedSources);
    return finder.warnings;
  }

  private void checkPartition(
      TableConfig table, TableConfig.Partition partition, List<Column> columns) {
    String source = partition.source();
    ListMultimap<String, SourceTable> tables = storedTables.get(source);
    if (tables == null) {
      return;
    }
    SourceState state = Objects.requireNonNull(states.get(source));
    TableBindings bindings = state.bindings();
    boolean isFound = false;
    for (SourceTable stored : tables.get(partition.table())) {
      if (bindings.findTableName(partition).filter(stored.name()::equals).isEmpty()) {
        continue;
      }
      isFound = true;
      listedTables.add(Map.entry(source, stored.name()));
      KnownColumns knownColumns = bindings.knownColumns();
      Map<String, String> lostColumns = knownColumns.mapLostColumns(table, partition, stored);
      Set<String> readableNames = new HashSet<>(table.optionalColumns());
      readableNames.addAll(
          knownColumns.resolveMappings(table, partition, stored).columns().keySet());
      stored.columns().forEach(column -> readableNames.add(column.name()));
      columns.stream()
          .map(Column::name)
          .filter(name -> lostColumns.containsKey(name) || !readableNames.contains(name))
          .forEach(name ->
              warnings.add(
                  "source \"%s\": %s"
                      .formatted(
                          source,
                          StoredPartition.describeLostColumn(
                              table.name(), name, lostColumns.getOrDefault(name, name)))));
    }
    if (!columns.isEmpty() && !isFound) {
      warnings.add(
          "table \"%s\": %s"
              .formatted(
                  table.name(),
                  PartitionMerger.createMissingTableError(
                          partition, bindings, Objects.requireNonNull(state.schema()))
                      .message()));
    }
  }

  private void checkUnlistedSources(TableConfig table) {
    Set<String> listedSources = new HashSet<>();
    Set<String> names = new LinkedHashSet<>(List.of(table.name()));
    for (TableConfig.Partition partition : table.partitions()) {
      listedSources.add(partition.source());
      names.add(partition.table());
    }
    storedTables.forEach((source, tables) ->
        names.stream()
            .filter(_ -> !listedSources.contains(source))
            .flatMap(name -> tables.get(name).stream())
            .map(SourceTable::name)
            .filter(name -> !listedTables.contains(Map.entry(source, name)))
            .forEach(name ->
                warnings.add(
                    "table \"%s\" lacks the rows of table %s.%s at source \"%s\"; list it under partitions, or under a name of its own if it is unrelated"
                        .formatted(table.name(), name.schema(), name.name(), source))));
  }
}
