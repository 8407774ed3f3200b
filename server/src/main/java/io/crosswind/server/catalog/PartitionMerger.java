package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.PartitionGuard;
import io.crosswind.server.source.SourceSchema;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Derives one configured table from its sources' tables. */
final class PartitionMerger {
  private static final String PLACEHOLDER_SCHEMA = "pg_not_imported";

  private final TableConfig config;
  private final Map<String, SourceState> states;
  private final TypeMerger types;
  private final TypeWidening widening;

  /** By source; a partition whose source has never been imported is absent. */
  private final Map<String, StoredPartition> imported = new LinkedHashMap<>();

  private final Set<String> provenSources = new HashSet<>();
  private final Set<String> typedSources = new HashSet<>();

  /**
   * The sources that have not yet described their partition's expressions. Its other columns' types
   * count.
   */
  private final Set<String> undescribedSources = new HashSet<>();

  PartitionMerger(TableConfig config, Map<String, SourceState> states, TypeMerger types) {
    this.config = config;
    this.states = states;
    this.types = types;
    widening = new TypeWidening(types);
  }

  /** Throws why the table is unavailable. */
  LogicalTable mergeTable(TableName name) {
    for (TableConfig.Partition partition : config.partitions()) {
      SourceState state = states.get(partition.source());
      if (state != null && state.schema() != null) {
        imported.put(partition.source(), resolvePartition(partition, state, state.schema()));
      }
    }
    if (undescribedSources.containsAll(imported.keySet())) {
      throw new QueryException(getImportError(config.partitions().getFirst().source()));
    }
    List<Column> columns = mergeColumns();
    if (config.isCopied()) {
      // The default copy is a reachable one.
      List<SourceTable> copies =
          selectCopies(columns).stream()
              .map(copy -> copy.createTable(columns, widening))
              .sorted(
                  Comparator.comparing(
                      copy -> requireNonNull(states.get(copy.source())).error() != null))
              .toList();
      List<String> key = copies.getFirst().primaryKey();
      boolean hasKey = copies.stream().allMatch(copy -> copy.primaryKey().equals(key));
      return new LogicalTable(name, columns, hasKey ? key : List.of(), null, List.of(), copies)
          .withCopy(copies.getFirst());
    }
    List<LogicalTable.Partition> partitions =
        config.partitions().stream().map(partition -> createPartition(partition, columns)).toList();
    return new LogicalTable(
        name, columns, findPrimaryKey(partitions, columns), config.partitionColumn(), partitions);
  }

  /** Omits the copies that have lost one of {@code columns}, if a complete one is reachable. */
  private List<StoredPartition> selectCopies(List<Column> columns) {
    List<StoredPartition> copies =
        imported.values().stream()
            .filter(copy -> !undescribedSources.contains(copy.stored().source()))
            .toList();
    List<StoredPartition> completeCopies =
        copies.stream()
            .filter(copy -> columns.stream().map(Column::name).noneMatch(copy::hasLostColumn))
            .toList();
    return completeCopies.stream()
            .anyMatch(copy -> requireNonNull(states.get(copy.stored().source())).error() == null)
        ? completeCopies
        : copies;
  }

  /**
   * Returns, after {@link #mergeTable}, the sources that have never given the type of some column.
   */
  List<String> listSourcesWithUnknownTypes() {
    return config.partitions().stream()
        .map(TableConfig.Partition::source)
        .filter(source -> !typedSources.contains(source))
        .toList();
  }

  private StoredPartition resolvePartition(
      TableConfig.Partition configured, SourceState state, SourceSchema schema) {
    String source = configured.source();
    SourceTable stored = getStoredTable(configured, state.bindings(), schema);
    KnownColumns knownColumns = state.bindings().knownColumns();
    TableConfig.Partition partition = knownColumns.clearLostMappings(config, configured, stored);
    PartitionDeclaration declaration = PartitionDeclaration.create(config, partition, stored);
    Optional<PartitionCheck> check = state.findCheck(declaration);
    String column = config.partitionColumn();
    if (column != null
        && !partition.columns().containsKey(column)
        && stored.columns().stream().map(Column::name).noneMatch(column::equals)) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "table \"%s\" of source \"%s\" has no partition column \"%s\""
              .formatted(partition.table(), source, column));
    }
    Optional<QueryError> error = check.map(PartitionCheck::error);
    if (error.isPresent()) {
      throw new QueryException(
          error
              .get()
              .withMessage("source \"%s\": %s".formatted(source, error.get().message()))
              .withSource(source));
    }
    if (check.isEmpty() && !declaration.expressions().isEmpty()) {
      undescribedSources.add(source);
    }
    String guard = null;
    if (check.isPresent() && check.get().isProven()) {
      provenSources.add(source);
    } else if (column != null && declaration.valueExpression() != null) {
      guard =
          PartitionGuard.formatGuard(
              config.name(), column, declaration.valueExpression(), partition.values());
    }
    Map<String, ValueType> expressionTypes =
        check
            .map(PartitionCheck::expressionTypes)
            .orElseGet(() -> state.mapEarlierTypes(declaration));
    if (expressionTypes.keySet().containsAll(declaration.expressions().keySet())) {
      typedSources.add(source);
    }
    return StoredPartition.create(
            stored, partition.columns(), expressionTypes, guard, types.getSourceTypes(source))
        .withLostColumns(config.name(), knownColumns.mapLostColumns(config, configured, stored));
  }

  private static SourceTable getStoredTable(
      TableConfig.Partition partition, TableBindings bindings, SourceSchema schema) {
    Optional<TableName> name = bindings.findTableName(partition);
    return name.flatMap(schema::findTable)
        .orElseThrow(() -> {
          List<String> otherSchemas =
              schema.tables().stream()
                  .map(SourceTable::name)
                  .filter(other -> other.name().equals(partition.table()))
                  .map(TableName::schema)
                  .toList();
          return new QueryException(
              SqlState.UNDEFINED_TABLE,
              "source \"%s\" has no table \"%s\" that its role may read%s"
                  .formatted(
                      partition.source(),
                      name.map(found -> found.schema() + ".").orElse("") + partition.table(),
                      otherSchemas.isEmpty()
                          ? ""
                          : "; choose one of the schemas %s with the key schema"
                              .formatted(otherSchemas)));
        });
  }

  /**
   * Returns the columns that some partition has, and every other one has, once had or may lack, in
   * order of appearance. A column is therefore added or removed with the last source that migrates.
   * Throws if a column has no common type.
   */
  private List<Column> mergeColumns() {
    Set<String> names = new LinkedHashSet<>();
    // A partition that has lost a column would move it to the end.
    imported.values().stream()
        .sorted(Comparator.comparingLong(this::countLostColumns))
        .forEach(partition -> names.addAll(partition.fields().keySet()));
    for (TableConfig.Partition partition : config.partitions()) {
      StoredPartition found = imported.get(partition.source());
      checkMappedColumns(partition);
      names.removeIf(name ->
          found != null
              && !found.fields().containsKey(name)
              && !found.hasLostColumn(name)
              && !partition.columns().containsKey(name)
              && !config.optionalColumns().contains(name));
    }
    return names.stream().map(this::mergeColumn).toList();
  }

  /** Counts the columns that {@code partition} has lost and another one still has. */
  private long countLostColumns(StoredPartition partition) {
    return partition.lossMessages().keySet().stream()
        .filter(
            name -> imported.values().stream().anyMatch(other -> other.fields().containsKey(name)))
        .count();
  }

  /** Throws if the configuration names a column that is lost in every partition. */
  private void checkMappedColumns(TableConfig.Partition partition) {
    StoredPartition found = imported.get(partition.source());
    for (String name : partition.columns().keySet()) {
      if (found != null
          && found.hasLostColumn(name)
          && imported.values().stream().noneMatch(other -> other.fields().containsKey(name))) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN,
            "source \"%s\": %s".formatted(partition.source(), found.lossMessages().get(name)));
      }
    }
  }

  private Column mergeColumn(String name) {
    ValueType merged = null;
    String mergedSource = "";
    boolean isNotNull = config.isCopied() || imported.size() == config.partitions().size();
    for (Map.Entry<String, StoredPartition> partition : imported.entrySet()) {
      StoredPartition.Field field = partition.getValue().fields().get(name);
      isNotNull &= field != null && field.isNotNull();
      if (field == null) {
        continue;
      }
      Optional<ValueType> common =
          merged == null
              ? Optional.of(field.type())
              : widening.findCommonType(merged, field.type());
      if (common.isEmpty()) {
        throw new QueryException(
            SqlState.DATATYPE_MISMATCH,
            ("column \"%s\" of table \"%s\" is %s at source \"%s\" but %s at source \"%s\";"
                    + " convert it with the key columns")
                .formatted(
                    name,
                    config.name(),
                    describeType(field.type()),
                    partition.getKey(),
                    describeType(requireNonNull(merged)),
                    mergedSource));
      }
      if (!common.get().equals(merged)) {
        merged = common.get();
        mergedSource = partition.getKey();
      }
    }
    // COPY omits a column only if it is generated in every partition.
    boolean isGenerated =
        imported.values().stream().allMatch(partition -> partition.isGenerated(name));
    return new Column(name, requireNonNull(merged), isNotNull, isGenerated);
  }

  /**
   * A partition that cannot be read yet gets a placeholder, so that queries that prune it still
   * run. No source has its schema, so it cannot be read by mistake.
   */
  private LogicalTable.Partition createPartition(
      TableConfig.Partition partition, List<Column> columns) {
    StoredPartition found = imported.get(partition.source());
    SourceTable sample = imported.values().iterator().next().stored();
    return new LogicalTable.Partition(
        found != null && !undescribedSources.contains(partition.source())
            ? found.createTable(columns, widening)
            : new SourceTable(
                partition.source(),
                new TableName(PLACEHOLDER_SCHEMA, partition.table()),
                columns,
                List.of(),
                List.of(),
                false,
                sample.rowCount(),
                sample.pageCount(),
                Map.of()),
        config.trustsValues() || provenSources.contains(partition.source())
            ? partition.values()
            : List.of());
  }

  /** Returns the partitions' common key if no two partitions can hold the same key. */
  private List<String> findPrimaryKey(
      List<LogicalTable.Partition> partitions, List<Column> columns) {
    List<String> key = partitions.getFirst().table().primaryKey();
    if (partitions.size() == 1) {
      return key;
    }
    Optional<ValueType> type =
        columns.stream()
            .filter(column ->
                column.name().equals(config.partitionColumn()) && key.contains(column.name()))
            .map(Column::type)
            .findFirst();
    Set<String> seenValues = new HashSet<>();
    for (LogicalTable.Partition partition : partitions) {
      if (type.isEmpty()
          || !Set.copyOf(partition.table().primaryKey()).equals(Set.copyOf(key))
          || partition.values().isEmpty()
          || !partition.values().stream()
              .allMatch(value -> isCanonicalText(value, type.get()) && seenValues.add(value))) {
        return List.of();
      }
    }
    return key;
  }

  /** Returns whether no other text is known to denote a value that is equal to {@code value}. */
  private boolean isCanonicalText(String value, ValueType type) {
    if (widening.isInteger(type)) {
      return value.matches("0|-?[1-9][0-9]*");
    }
    return type.collation() == null
        && !value.endsWith(" ")
        && (type.name().matches("text|character( varying)?(\\(\\d+\\))?")
            || types
                .findType(type.name())
                .filter(found -> found.labels().contains(value))
                .isPresent());
  }

  private QueryError getImportError(String source) {
    SourceState state = states.get(source);
    QueryError error =
        state != null && state.error() != null
            ? state.error()
            : QueryError.of(
                SqlState.CANNOT_CONNECT_NOW,
                "the schema of source \"%s\" has not been imported yet".formatted(source));
    return error.withSource(source);
  }

  private static String describeType(ValueType type) {
    return type.collation() == null ? type.name() : type.name() + " COLLATE " + type.collation();
  }
}
