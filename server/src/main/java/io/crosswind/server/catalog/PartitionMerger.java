package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.PartitionGuard;
import io.crosswind.server.source.SourceSchema;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives one configured table from its sources' tables. */
final class PartitionMerger {
  private final TableConfig config;
  private final Map<String, SourceState> states;
  private final Table<String, TableName, SourceTable> storedTables;
  private final TypeMerger types;
  private final TypeWidening widening;

  /** By source; a partition whose source has never been imported is absent. */
  private final Map<String, StoredPartition> imported = new LinkedHashMap<>();

  /** By source, the partition whose mappings {@link KnownColumns#resolveMappings} has resolved. */
  private final Map<String, TableConfig.Partition> resolved = new HashMap<>();

  /** By imported source that lacks the table, the error that says so. */
  private final Map<String, QueryError> missingTableErrors = new LinkedHashMap<>();

  /** By source, the values that a constraint proves. */
  private final Map<String, List<String>> provenValues = new HashMap<>();

  private final Set<String> typedSources = new HashSet<>();

  /**
   * The sources that have not yet described their partition's expressions. Its other columns' types
   * count.
   */
  private final Set<String> undescribedSources = new HashSet<>();

  /** {@code storedTables} has the tables of {@code states}, by source and name. */
  PartitionMerger(
      TableConfig config,
      Map<String, SourceState> states,
      Table<String, TableName, SourceTable> storedTables,
      TypeMerger types) {
    this.storedTables = storedTables;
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
        Optional<SourceTable> stored =
            state
                .bindings()
                .findTableName(partition)
                .map(storedTables.row(partition.source())::get);
        if (stored.isPresent()) {
          imported.put(partition.source(), resolvePartition(partition, state, stored.get()));
        } else {
          missingTableErrors.put(
              partition.source(),
              createMissingTableError(partition, state.bindings(), state.schema()));
          typedSources.add(partition.source());
        }
      }
    }
    boolean hasNoColumns = undescribedSources.containsAll(imported.keySet());
    if (!missingTableErrors.isEmpty()
        && (hasNoColumns || (config.isCopied() && config.group() == null))) {
      throw new QueryException(missingTableErrors.values().iterator().next());
    }
    if (hasNoColumns) {
      throw new QueryException(getImportError(config.partitions().getFirst().source()));
    }
    if (config.group() != null) {
      imported.putAll(markMissingColumns());
    }
    imported.putAll(
        new EarlyColumnLosses(imported.values(), states, this::lacksColumn)
            .markLostColumns(config.name()));
    imported.putAll(markInconvertibleColumns());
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

  /** Returns whether the table's files are empty, as before a new group member has been loaded. */
  private static boolean isUnloaded(SourceTable table) {
    return table.isHeap() && table.pageCount() == 0 && table.rowCount() == 0;
  }

  /**
   * Omits the empty copies unless all are, and those that have lost one of {@code columns} if a
   * complete one is reachable.
   */
  private List<StoredPartition> selectCopies(List<Column> columns) {
    List<StoredPartition> described =
        imported.values().stream()
            .filter(copy -> !undescribedSources.contains(copy.stored().source()))
            .toList();
    List<StoredPartition> loaded =
        described.stream().filter(copy -> !isUnloaded(copy.stored())).toList();
    List<StoredPartition> copies = loaded.isEmpty() ? described : loaded;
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
      TableConfig.Partition configured, SourceState state, SourceTable stored) {
    String source = configured.source();
    KnownColumns knownColumns = state.bindings().knownColumns();
    TableConfig.Partition partition = knownColumns.resolveMappings(config, configured, stored);
    resolved.put(source, partition);
    PartitionDeclaration declaration = PartitionDeclaration.create(config, partition, stored);
    Optional<PartitionCheck> check = state.findCheck(declaration);
    String column = config.partitionColumn();
    if (column != null
        && !config.derivesValues(partition)
        && !partition.columns().containsKey(column)
        && stored.columns().stream().map(Column::name).noneMatch(column::equals)) {
      throw createPartitionColumnError(partition);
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
    TableMapping.Guard guard = null;
    if (check.isPresent() && check.get().isProven()) {
      provenValues.put(
          source,
          config.derivesValues(partition) ? check.get().derivedValues() : partition.values());
    } else if (column != null
        && declaration.valueExpression() != null
        && !partition.values().isEmpty()) {
      guard =
          PartitionGuard.createGuard(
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
        .omitFields(
            Sets.difference(
                KnownColumns.listCandidateNames(partition), partition.columns().keySet()))
        .withLostColumns(config.name(), knownColumns.mapLostColumns(config, configured, stored));
  }

  private QueryException createPartitionColumnError(TableConfig.Partition partition) {
    return new QueryException(
        SqlState.UNDEFINED_COLUMN,
        "table \"%s\" of source \"%s\" has no partition column \"%s\""
            .formatted(partition.table(), partition.source(), config.partitionColumn()));
  }

  static QueryError createMissingTableError(
      TableConfig.Partition partition, TableBindings bindings, SourceSchema schema) {
    List<String> otherSchemas =
        schema.tables().stream()
            .map(SourceTable::name)
            .filter(other -> other.name().equals(partition.table()))
            .map(TableName::schema)
            .toList();
    return QueryError.of(
        SqlState.UNDEFINED_TABLE,
        "source \"%s\" has no table \"%s\" that its role may read%s"
            .formatted(
                partition.source(),
                bindings.findTableName(partition).map(found -> found.schema() + ".").orElse("")
                    + partition.table(),
                otherSchemas.isEmpty()
                    ? ""
                    : "; choose one of the schemas %s with the key schema"
                        .formatted(otherSchemas)));
  }

  /**
   * Returns the members that have never had the partition column or an established column, each
   * with an error for it. Such a member would otherwise remove the column from the whole table.
   */
  private Map<String, StoredPartition> markMissingColumns() {
    Set<String> names = new HashSet<>();
    imported.values().forEach(partition -> names.addAll(partition.fields().keySet()));
    String partitionColumn = config.partitionColumn();
    if (partitionColumn != null
        && !names.contains(partitionColumn)
        && undescribedSources.isEmpty()) {
      throw createPartitionColumnError(
          requireNonNull(resolved.get(imported.keySet().iterator().next())));
    }
    Map<String, StoredPartition> marked = new HashMap<>();
    imported.forEach((source, partition) -> {
      Set<String> missingNames =
          names.stream()
              .filter(name ->
                  lacksColumn(source, name)
                      && (name.equals(partitionColumn) || isEstablished(name, partition)))
              .collect(Collectors.toSet());
      if (!missingNames.isEmpty()) {
        marked.put(
            source,
            partition.withLostColumns(config.name(), Maps.asMap(missingNames, name -> name)));
      }
    });
    return marked;
  }

  /**
   * Returns the MySQL partitions, each with an error for the columns whose type has nothing in
   * common with PostgreSQL's. The same DDL can give both such types, as for {@code boolean}.
   */
  private Map<String, StoredPartition> markInconvertibleColumns() {
    Predicate<StoredPartition> isNative = each -> !each.stored().traits().nativeColumns().isEmpty();
    Map<String, StoredPartition> marked = new HashMap<>();
    Maps.filterValues(imported, isNative::test)
        .forEach((source, partition) -> {
          Map<String, String> messages = new HashMap<>();
          partition
              .fields()
              .forEach((name, field) ->
                  imported.values().stream()
                      .filter(isNative.negate())
                      .flatMap(other -> Stream.ofNullable(other.fields().get(name)))
                      .filter(
                          other -> widening.findCommonType(other.type(), field.type()).isEmpty())
                      .findFirst()
                      .ifPresent(other ->
                          messages.put(
                              name,
                              "column \"%s\" of table \"%s\" is %s here but %s at the PostgreSQL sources; convert it there with the key columns"
                                  .formatted(
                                      name,
                                      config.name(),
                                      describeType(field.type()),
                                      describeType(other.type())))));
          Map<String, StoredPartition.Field> fields =
              partition.omitFields(messages.keySet()).fields();
          partition.lossMessages().forEach(messages::putIfAbsent);
          marked.put(
              source, new StoredPartition(partition.stored(), fields, partition.guard(), messages));
        });
    return marked;
  }

  /**
   * Returns whether most members had the column when {@code lacking} was first seen, or have had it
   * since they were. Otherwise it is private to some, or a migration is still adding it.
   */
  private boolean isEstablished(String name, StoredPartition lacking) {
    long joinMillis = getKnownColumns(lacking).getFirstSeenMillis(lacking.stored().name());
    long ownerCount =
        imported.values().stream()
            .filter(other ->
                (other.fields().containsKey(name) || other.hasLostColumn(name))
                    && !getKnownColumns(other)
                        .isAddedAfter(other.stored().name(), name, joinMillis))
            .count();
    return 2 * ownerCount > imported.size();
  }

  private KnownColumns getKnownColumns(StoredPartition partition) {
    return requireNonNull(states.get(partition.stored().source())).bindings().knownColumns();
  }

  /** Returns whether nothing says what the column is at an imported source. */
  private boolean lacksColumn(String source, String name) {
    StoredPartition found = requireNonNull(imported.get(source));
    return !found.fields().containsKey(name)
        && !found.hasLostColumn(name)
        && !requireNonNull(resolved.get(source)).columns().containsKey(name)
        && !config.optionalColumns().contains(name);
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
    for (String source : imported.keySet()) {
      checkMappedColumns(requireNonNull(resolved.get(source)));
      names.removeIf(name -> lacksColumn(source, name));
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
    boolean isNotNull =
        config.isCopied()
            || imported.size() + missingTableErrors.size() == config.partitions().size();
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
   * A partition that cannot be read gets a placeholder, so that queries that prune it still run.
   * Before the import, no source has the placeholder's schema, so it cannot be read by mistake. For
   * a missing table it has the table's name and the definition hash 0: a query that skips it
   * confirms that it is still missing, and a query that reads it fails at the source.
   */
  private LogicalTable.Partition createPartition(
      TableConfig.Partition partition, List<Column> columns) {
    String source = partition.source();
    StoredPartition sample = imported.values().iterator().next();
    if (missingTableErrors.containsKey(source)) {
      SourceState state = requireNonNull(states.get(source));
      Optional<TableName> boundName = state.bindings().findTableName(partition);
      TableName name = boundName.orElse(new TableName(guessSchema(), partition.table()));
      // Without a binding, the table may be in any schema, so no proof can confirm its absence.
      boolean canSkip = boundName.isPresent() || config.trustsValues();
      SourceTable shape = sample.createTable(columns, widening);
      return new LogicalTable.Partition(
          new SourceTable(
              source, name, columns, shape.primaryKey(), List.of(), false, 1, 1, Map.of()),
          config.derivesValues(partition)
              ? listLastValues(partition, state, name)
              : canSkip ? partition.values() : List.of());
    }
    StoredPartition found = imported.get(source);
    return new LogicalTable.Partition(
        found != null && !undescribedSources.contains(source)
            ? found.createTable(columns, widening)
            : new SourceTable(
                source,
                new TableName(TableVersion.PLACEHOLDER_SCHEMA, partition.table()),
                columns,
                List.of(),
                List.of(),
                false,
                sample.stored().rowCount(),
                sample.stored().pageCount(),
                Map.of()),
        provenValues.getOrDefault(source, config.trustsValues() ? partition.values() : List.of()));
  }

  /**
   * Returns where a missing table is likely to be created. A key {@code schema} applies to one
   * source.
   */
  private String guessSchema() {
    return config.partitions().stream()
        .filter(partition -> partition.schema() == null)
        .flatMap(partition -> Stream.ofNullable(imported.get(partition.source())))
        .map(found -> found.stored().name().schema())
        .findFirst()
        .orElse("public");
  }

  /**
   * Returns the values that a constraint last proved for the missing table {@code name}, or none.
   */
  private List<String> listLastValues(
      TableConfig.Partition partition, SourceState state, TableName name) {
    String column = requireNonNull(config.partitionColumn());
    List<String> storedNames =
        partition
            .candidateColumns()
            .getOrDefault(
                column,
                List.of(partition.columns().getOrDefault(column, SqlText.quoteIdentifier(column))))
            .stream()
            .flatMap(sql -> KnownColumns.findIdentifier(sql).stream())
            .map(SqlText::quoteIdentifier)
            .toList();
    return state.checks().stream()
        .filter(check ->
            check.declaration().table().equals(name)
                && storedNames.stream()
                    .anyMatch(sql -> sql.equals(check.declaration().valueExpression())))
        .flatMap(check -> check.derivedValues().stream())
        .distinct()
        .toList();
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
