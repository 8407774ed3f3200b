package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.catalog.SourceInspections.Contents;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.PartitionGuard;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.TableInspector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Proposes the configured tables for sources that have none yet. */
public final class TableDiscovery {
  private static final String PUBLIC_SCHEMA = "public";
  private static final int MAX_VALUE_COUNT = 20;
  private static final int MAX_NAME_BYTE_COUNT = 63;

  /** Large tables that cannot be sampled are read only if their estimated sizes are this close. */
  private static final double MAX_COPY_ROW_COUNT_RATIO = 1.2;

  private static final String UNDECIDED_NOTE =
      "Its entry has \"copies: undecided\", and the file does not load until you decide: see crosswind check.";

  private final SourceInspections inspections;
  private final Map<String, SourceState> states;
  private final Map<String, SourceSchema> schemas;
  private final TypeMerger types;
  private final List<String> notes = new ArrayList<>();

  /** The names that an entry without a schema would resolve to another table at some source. */
  private final Set<String> shadowedNames = new HashSet<>();

  /**
   * The tables that work with the sources as they are, and what the operator should review. {@code
   * locale} is null unless the sources' locales differ, so that a node's own choice would depend on
   * which of them it has reached. {@code undecidedNames} are the tables that may be copies or
   * partitions.
   */
  public record Proposal(
      List<TableConfig> tables,
      Set<String> undecidedNames,
      List<String> notes,
      @Nullable String locale) {}

  private TableDiscovery(SourceInspections inspections) {
    this.inspections = inspections;
    states =
        inspections.mapServers(
            inspections.listPrimaries(),
            server ->
                inspections.inspectServer(
                    server, reader -> inspections.importState(reader, server.name())));
    schemas = Maps.transformValues(states, state -> requireNonNull(state.schema()));
    types = new TypeMerger(schemas, Set.of());
  }

  /** Throws if a source cannot be read. */
  public static Proposal proposeTables(SourceDriver driver, ClusterConfig config) {
    return new TableDiscovery(new SourceInspections(driver, config)).createProposal();
  }

  private Proposal createProposal() {
    Map<String, List<SourceTable>> groups = groupTables();
    Map<String, TableConfig> tables = new LinkedHashMap<>();
    Map<String, List<SourceTable>> mappedGroups = new HashMap<>();
    groups.forEach((name, group) -> {
      tables.put(name, mapColumns(name, group));
      mappedGroups.put(name, keepCommonColumns(group));
    });
    Map<String, Contents> samples =
        inspections.compareContents(mappedGroups, /* readsAllRows= */ false);
    Map<String, Contents> contents =
        inspections.compareContents(
            Maps.filterKeys(
                mappedGroups,
                name ->
                    samples.containsKey(name)
                        ? samples.get(name).distinctCount() == 1
                        : hasSimilarRowCounts(requireNonNull(groups.get(name)))),
            /* readsAllRows= */ true);
    List<String> differingNames = new ArrayList<>();
    Set<String> undecidedNames = new HashSet<>();
    tables.replaceAll((name, table) -> {
      boolean hasEqualRows = contents.containsKey(name) && contents.get(name).distinctCount() == 1;
      if (hasEqualRows && !table.optionalColumns().isEmpty()) {
        undecidedNames.add(name);
        notes.add(
            "\"%s\" is listed as partitions, although its sources differ only in the columns %s. %s"
                .formatted(name, table.optionalColumns(), UNDECIDED_NOTE));
      } else if (hasEqualRows) {
        notes.add(
            "\"%s\" has the same rows in each of its sources, and is listed as copies."
                .formatted(name));
        return new TableConfig(
            name, null, false, table.optionalColumns(), true, table.partitions(), null);
      }
      if (table.partitions().size() == 1) {
        return table;
      }
      TableConfig declared = declareValues(table, requireNonNull(groups.get(name)));
      Contents compared = contents.containsKey(name) ? contents.get(name) : samples.get(name);
      if (declared.partitionColumn() != null) {
        return declared;
      }
      if (compared == null) {
        notes.add(
            "\"%s\" is listed as partitions, but its rows were not compared. If its sources hold the same rows, change the key partitions to copies."
                .formatted(name));
      } else if (!compared.hasCommonRow()) {
        differingNames.add(name);
      } else if (undecidedNames.add(name)) {
        notes.add(
            "\"%s\" is listed as partitions, although some of its sources appear to hold the same rows, which totals and joins would repeat. %s"
                .formatted(name, UNDECIDED_NOTE));
      }
      return declared;
    });
    if (!differingNames.isEmpty()) {
      notes.add(
          "These tables differ between their sources, and are listed as partitions, so each has the rows of all: %s. If one is a copy that has drifted, change the key partitions to copies."
              .formatted(differingNames));
    }
    return new Proposal(
        List.copyOf(tables.values()),
        undecidedNames,
        notes,
        Locales.findMajorityName(schemas.values()));
  }

  /**
   * Groups tables by name. Where a source has the name in several schemas, the schema that most
   * sources can read gets it, even if the role may not read that table there, and the others become
   * {@code SCHEMA_TABLE}.
   */
  private Map<String, List<SourceTable>> groupTables() {
    List<SourceTable> tables =
        schemas.values().stream()
            .flatMap(schema ->
                schema.tables().stream()
                    .filter(table -> !schema.childTables().contains(table.name())))
            .toList();
    Map<TableName, Long> sourceCounts =
        tables.stream().collect(Collectors.groupingBy(SourceTable::name, Collectors.counting()));
    Comparator<TableName> preference =
        Comparator.<TableName>comparingLong(name -> -sourceCounts.getOrDefault(name, 0L))
            .thenComparing(name -> !name.schema().equals(PUBLIC_SCHEMA));
    Map<String, List<TableName>> forbiddenTables =
        inspections.mapServers(
            inspections.listPrimaries(),
            server -> inspections.inspectServer(server, SchemaReader::listForbiddenTables));
    Set<String> plainNames =
        tables.stream().map(table -> table.name().name()).collect(Collectors.toSet());
    Set<TableName> takenNames = new HashSet<>();
    Map<String, List<SourceTable>> groups = new TreeMap<>();
    for (SourceTable table :
        tables.stream().sorted(Comparator.comparing(SourceTable::name, preference)).toList()) {
      String name = table.name().name();
      boolean isShadowed =
          requireNonNull(forbiddenTables.get(table.source())).stream()
              .anyMatch(other ->
                  other.name().equals(table.name().name())
                      && preference.compare(other, table.name()) < 0);
      if (isShadowed) {
        shadowedNames.add(name);
      }
      // A table of its own could separate the source from its group.
      if (isShadowed && sourceCounts.getOrDefault(table.name(), 0L) == 1) {
        notes.add(
            "%s of source \"%s\" is not listed, because the role may not read the table that has this name in other sources."
                .formatted(SqlText.quoteTableName(table.name()), table.source()));
        continue;
      }
      if (isShadowed || !takenNames.add(new TableName(table.source(), name))) {
        name = table.name().schema() + "_" + name;
        if (plainNames.contains(name)
            || Utf8.encodedLength(name) > MAX_NAME_BYTE_COUNT
            || !takenNames.add(new TableName(table.source(), name))) {
          notes.add(
              "%s of source \"%s\" has no free name, and is not listed."
                  .formatted(SqlText.quoteTableName(table.name()), table.source()));
          continue;
        }
      }
      groups.computeIfAbsent(name, _ -> new ArrayList<>()).add(table);
    }
    List<String> sourceOrder = List.copyOf(schemas.keySet());
    groups
        .values()
        .forEach(group ->
            group.sort(Comparator.comparingInt(table -> sourceOrder.indexOf(table.source()))));
    return groups;
  }

  /** Makes each column that some sources lack optional, and each without a common type text. */
  private TableConfig mapColumns(String name, List<SourceTable> group) {
    Map<String, List<ValueType>> columnTypes = mapColumnTypes(group);
    List<String> optionalColumns =
        List.copyOf(Maps.filterValues(columnTypes, found -> found.size() < group.size()).keySet());
    if (!optionalColumns.isEmpty()) {
      notes.add(
          "\"%s\": the columns %s are NULL in the sources that lack them. Map a renamed one with the key columns."
              .formatted(name, optionalColumns));
    }
    boolean hasNativeTable = group.stream().anyMatch(TableDiscovery::isNative);
    Set<String> textColumns =
        Maps.filterValues(columnTypes, found -> findCommonType(found).isEmpty()).keySet();
    if (!textColumns.isEmpty()) {
      notes.add(
          "\"%s\": the columns %s have no common type, and are mapped to %s."
              .formatted(
                  name,
                  textColumns,
                  hasNativeTable ? "the type of the MySQL sources where possible" : "text"));
    }
    List<TableConfig.Partition> partitions = new ArrayList<>();
    for (SourceTable table : group) {
      Map<String, String> columns = new LinkedHashMap<>();
      for (Column column : table.columns()) {
        if (textColumns.contains(column.name()) && !isNative(table)) {
          findConversion(column, group)
              .ifPresent(cast ->
                  columns.put(column.name(), SqlText.quoteIdentifier(column.name()) + cast));
        }
      }
      boolean isAmbiguous =
          requireNonNull(schemas.get(table.source())).tables().stream()
                  .filter(other -> other.name().name().equals(table.name().name()))
                  .count()
              > 1;
      String schema = table.name().schema();
      partitions.add(
          new TableConfig.Partition(
              table.source(),
              isAmbiguous || shadowedNames.contains(name) || !schema.equals(PUBLIC_SCHEMA)
                  ? schema
                  : null,
              table.name().name(),
              columns,
              List.of()));
    }
    return new TableConfig(name, null, false, optionalColumns, false, partitions, null);
  }

  /** A MySQL source casts nothing, so its type decides for the others. */
  private static Optional<String> findConversion(Column column, List<SourceTable> group) {
    List<ValueType> nativeTypes =
        group.stream()
            .filter(TableDiscovery::isNative)
            .flatMap(table -> table.columns().stream())
            .filter(other -> other.name().equals(column.name()))
            .map(Column::type)
            .toList();
    if (nativeTypes.stream().allMatch(Types::isString)) {
      return Optional.of("::text COLLATE \"default\"")
          .filter(_ -> !column.type().equals(Types.TEXT));
    }
    return Optional.of("::integer")
        .filter(_ ->
            column.type().equals(Types.BOOLEAN) && nativeTypes.stream().allMatch(Types::isInteger));
  }

  private static boolean isNative(SourceTable table) {
    return !table.traits().nativeColumns().isEmpty();
  }

  private Map<String, List<ValueType>> mapColumnTypes(List<SourceTable> group) {
    Map<String, List<ValueType>> columnTypes = new LinkedHashMap<>();
    for (SourceTable table : group) {
      StoredPartition.create(table, Map.of(), Map.of(), null, types.getSourceTypes(table.source()))
          .listColumns()
          .forEach(column ->
              columnTypes
                  .computeIfAbsent(column.name(), _ -> new ArrayList<>())
                  .add(column.type()));
    }
    return columnTypes;
  }

  private static boolean hasSimilarRowCounts(List<SourceTable> group) {
    var rowCounts = group.stream().mapToDouble(SourceTable::rowCount).summaryStatistics();
    return rowCounts.getMax() <= MAX_COPY_ROW_COUNT_RATIO * rowCounts.getMin();
  }

  private Optional<ValueType> findCommonType(List<ValueType> columnTypes) {
    Optional<ValueType> common = Optional.of(columnTypes.getFirst());
    for (ValueType type : columnTypes) {
      common = common.flatMap(known -> new TypeWidening(types).findCommonType(known, type));
    }
    return common;
  }

  /**
   * Returns the tables with the columns that all of them have, in one order. A column whose logical
   * type changes the text of its values is mapped to that type, so that those values are compared.
   */
  private List<SourceTable> keepCommonColumns(List<SourceTable> group) {
    Map<String, List<ValueType>> columnTypes = mapColumnTypes(group);
    columnTypes.values().removeIf(found -> found.size() < group.size());
    Map<String, ValueType> castTypes = new HashMap<>();
    Map<String, String> expressions = new HashMap<>();
    columnTypes.forEach((name, found) -> {
      Optional<ValueType> common = findCommonType(found);
      if (common.isEmpty() || common.get().name().startsWith("double precision")) {
        ValueType type = common.orElse(ValueType.of("text"));
        castTypes.put(name, type);
        expressions.put(name, SqlText.quoteIdentifier(name) + "::" + type.name());
      }
    });
    return group.stream()
        .map(table ->
            new SourceTable(
                table.source(),
                table.name(),
                columnTypes.keySet().stream()
                    .flatMap(
                        name -> table.columns().stream().filter(own -> own.name().equals(name)))
                    .map(own ->
                        new Column(
                            own.name(),
                            castTypes.getOrDefault(own.name(), own.type()),
                            own.isNotNull()))
                    .toList(),
                table.primaryKey(),
                List.of(),
                table.isHeap(),
                table.rowCount(),
                table.pageCount(),
                Map.of(),
                table.definitionHash(),
                0,
                table.traits(),
                new TableMapping(expressions, Map.of(), null, Map.of()),
                Map.of(),
                false))
        .toList();
  }

  /**
   * Declares a partition column whose values the sources' constraints prove to be disjoint. If only
   * statistics suggest one, prints the constraints instead: a declared value that is wrong would
   * fail queries.
   */
  private TableConfig declareValues(TableConfig table, List<SourceTable> group) {
    Map<String, SourceTable> bySource = Maps.uniqueIndex(group, SourceTable::source);
    Map<String, Map<String, List<String>>> proven =
        inspections.mapServers(
            inspections.listPrimaries().stream()
                .filter(server -> bySource.containsKey(server.name()))
                .toList(),
            server ->
                inspections.inspectServer(
                    server,
                    reader ->
                        listProvenValues(
                            reader.inspectTable(requireNonNull(bySource.get(server.name()))))));
    Map<String, List<List<String>>> candidates = new LinkedHashMap<>();
    for (Column column : keepCommonColumns(group).getFirst().columns()) {
      List<List<String>> values =
          group.stream()
              .map(each ->
                  requireNonNull(proven.get(each.source()))
                      .getOrDefault(column.name(), listObservedValues(each, column.name())))
              .toList();
      List<String> allValues = values.stream().flatMap(List::stream).toList();
      boolean isMapped =
          table.partitions().stream()
              .anyMatch(partition -> partition.columns().containsKey(column.name()));
      if (isMapped
          || values.contains(List.of())
          || Set.copyOf(allValues).size() < allValues.size()) {
        continue;
      }
      if (proven.values().stream().allMatch(columns -> columns.containsKey(column.name()))) {
        return new TableConfig(
            table.name(),
            column.name(),
            false,
            table.optionalColumns(),
            false,
            Streams.zip(
                    table.partitions().stream(),
                    values.stream(),
                    (partition, declared) ->
                        new TableConfig.Partition(
                            partition.source(),
                            partition.schema(),
                            partition.table(),
                            partition.columns(),
                            declared))
                .toList(),
            null);
      }
      candidates.put(column.name(), values);
    }
    candidates.entrySet().stream()
        .min(
            Comparator.comparingInt(
                candidate -> candidate.getValue().stream().mapToInt(List::size).sum()))
        .ifPresent(candidate ->
            notes.add(
                formatSuggestion(table.name(), group, candidate.getKey(), candidate.getValue())));
    return table;
  }

  private Map<String, List<String>> listProvenValues(TableInspector inspector) {
    Map<String, List<String>> values = new LinkedHashMap<>();
    String timeZone = inspections.config().postgres().timeZone();
    inspector
        .listConstrainedColumns()
        .forEach(column ->
            values.put(column, PartitionDeclaration.deriveValues(inspector, column, timeZone)));
    values.values().removeIf(List::isEmpty);
    return values;
  }

  /** Returns the column's values if the statistics list all of them. */
  private static List<String> listObservedValues(SourceTable table, String column) {
    ColumnStatistics statistics = table.columnStatistics().get(column);
    return statistics != null
            && statistics.nullFraction() == 0
            && statistics.distinctCount()
                <= Math.min(MAX_VALUE_COUNT, statistics.mostCommonValues().size())
        ? statistics.mostCommonValues().stream().sorted().toList()
        : List.of();
  }

  private static String formatSuggestion(
      String name, List<SourceTable> group, String column, List<List<String>> values) {
    var text =
        new StringBuilder(
            ("\"%s\" appears to be partitioned by \"%s\". To let queries skip partitions, add these"
                    + " constraints and run init for a new file, or declare partition_column and values:")
                .formatted(name, column));
    for (int index = 0; index < group.size(); index++) {
      text.append(
          "\n  %s  -- at %s"
              .formatted(
                  PartitionGuard.formatConstraint(
                      group.get(index).name(), SqlText.quoteIdentifier(column), values.get(index)),
                  group.get(index).source()));
    }
    return text.toString();
  }
}
