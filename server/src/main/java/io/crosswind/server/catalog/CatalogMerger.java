package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.SourceSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Builds the logical catalog from the configuration and the sources' states. It does no I/O. */
final class CatalogMerger {
  private static final String PUBLIC_SCHEMA = "public";

  private final Map<String, SourceState> states;
  private final Map<String, SourceSchema> schemas = new LinkedHashMap<>();
  private final Map<TableName, LogicalTable> tables = new LinkedHashMap<>();
  private final Map<TableName, QueryError> unavailableTables = new LinkedHashMap<>();

  private CatalogMerger(Map<String, SourceState> states) {
    this.states = states;
  }

  static Catalog mergeCatalog(ClusterConfig config, Map<String, SourceState> states) {
    return new CatalogMerger(states).buildCatalog(config);
  }

  private Catalog buildCatalog(ClusterConfig config) {
    for (SourceConfig source : config.sources()) {
      SourceState state = states.get(source.name());
      if (state != null && state.schema() != null) {
        schemas.put(source.name(), state.schema());
      }
    }
    Set<TableName> relationNames = new HashSet<>();
    config.tables().forEach(table -> relationNames.add(new TableName(PUBLIC_SCHEMA, table.name())));
    config.views().forEach(view -> relationNames.add(new TableName(PUBLIC_SCHEMA, view.name())));
    schemas.forEach((source, schema) ->
        TableAliases.mapAliases(schema)
            .keySet()
            .forEach(alias -> relationNames.add(new TableName(source, alias))));
    var types = new TypeMerger(relationNames);
    schemas.forEach(
        (source, schema) -> addSourceTables(source, schema, types.addSource(source, schema)));
    for (TableConfig table : config.tables()) {
      var name = new TableName(PUBLIC_SCHEMA, table.name());
      try {
        tables.put(name, mergeTable(name, table));
      } catch (QueryException failure) {
        unavailableTables.put(name, failure.getError().withKind(QueryError.Kind.PERMANENT));
      }
    }
    DatabaseLocale locale = Locales.chooseLocale(config.postgres().locale(), schemas.values());
    Map<String, SourceProfile> profiles = new LinkedHashMap<>();
    for (SourceConfig source : config.sources()) {
      SourceSchema schema = schemas.get(source.name());
      profiles.put(
          source.name(),
          schema == null
              ? new SourceProfile(source.name(), 0, false, "UTF8")
              : new SourceProfile(
                  source.name(),
                  schema.majorVersion(),
                  Locales.hasLocale(schema, locale),
                  schema.encoding()));
    }
    List<Object> definitions =
        List.of(
            locale,
            profiles,
            types.listTypes(),
            types.listCollationDefinitions(),
            unavailableTables);
    return new Catalog(
        hashSchema(definitions),
        locale,
        Collections.unmodifiableMap(tables),
        Collections.unmodifiableMap(profiles),
        types.listTypes(),
        types.listCollationDefinitions(),
        Collections.unmodifiableMap(unavailableTables));
  }

  private void addSourceTables(
      String source, SourceSchema schema, UnaryOperator<ValueType> translator) {
    TableAliases.mapAliases(schema)
        .forEach((alias, table) -> {
          List<Column> columns =
              table.columns().stream()
                  .map(column ->
                      new Column(
                          column.name(), translator.apply(column.type()), column.isNotNull()))
                  .toList();
          var translated =
              new SourceTable(
                  source,
                  table.name(),
                  columns,
                  table.primaryKey(),
                  table.indexes(),
                  table.isHeap(),
                  table.rowCount(),
                  table.pageCount(),
                  table.columnStatistics(),
                  table.definitionHash(),
                  table.allVisibleFraction(),
                  table.traits(),
                  table.mapping(),
                  table.comments());
          var name = new TableName(source, alias);
          tables.put(
              name,
              new LogicalTable(
                  name,
                  columns,
                  table.primaryKey(),
                  null,
                  List.of(new LogicalTable.Partition(translated, List.of()))));
        });
  }

  /**
   * A partition whose source has never been read gets a placeholder, so that queries that prune it
   * still run. Its definition hash matches nothing, so it cannot be read by mistake.
   */
  private LogicalTable mergeTable(TableName name, TableConfig config) {
    Map<String, SourceTable> imported = new LinkedHashMap<>();
    for (TableConfig.Partition partition : config.partitions()) {
      if (schemas.containsKey(partition.source())) {
        imported.put(partition.source(), getSourceTable(partition.source(), config));
      }
    }
    if (imported.isEmpty()) {
      throw new QueryException(getImportError(config.partitions().getFirst().source()));
    }
    SourceTable sample = imported.values().iterator().next();
    List<Column> columns =
        PartitionMerger.mergeColumns(config.name(), List.copyOf(imported.values()));
    List<LogicalTable.Partition> partitions = new ArrayList<>();
    for (TableConfig.Partition partition : config.partitions()) {
      SourceTable table = imported.get(partition.source());
      partitions.add(
          table != null
              ? new LogicalTable.Partition(table, listCheckedValues(config, partition))
              : new LogicalTable.Partition(
                  new SourceTable(
                      partition.source(),
                      sample.name(),
                      columns,
                      List.of(),
                      List.of(),
                      false,
                      sample.rowCount(),
                      sample.pageCount(),
                      Map.of()),
                  partition.values()));
    }
    return new LogicalTable(
        name,
        columns,
        partitions.size() == 1 ? sample.primaryKey() : List.of(),
        config.partitionColumn(),
        List.copyOf(partitions));
  }

  private SourceTable getSourceTable(String source, TableConfig config) {
    LogicalTable table = tables.get(new TableName(source, config.name()));
    if (table == null) {
      throw new QueryException(
          SqlState.UNDEFINED_TABLE,
          "source \"%s\" has no table \"%s\" that its role may read"
              .formatted(source, config.name()));
    }
    String column = config.partitionColumn();
    if (column != null && table.columns().stream().map(Column::name).noneMatch(column::equals)) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "table \"%s\" of source \"%s\" has no partition column \"%s\""
              .formatted(config.name(), source, column));
    }
    return table.partitions().getFirst().table();
  }

  /** Declared values prune nothing until the source has been checked against them. */
  private List<String> listCheckedValues(TableConfig table, TableConfig.Partition partition) {
    Optional<PartitionCheck> check =
        PartitionDeclaration.findDeclaration(table, partition)
            .flatMap(requireNonNull(states.get(partition.source()))::findCheck);
    Optional<QueryError> violation = check.map(PartitionCheck::violation);
    if (violation.isPresent()) {
      throw new QueryException(violation.get());
    }
    return check.isPresent() ? partition.values() : List.of();
  }

  private QueryError getImportError(String source) {
    SourceState state = states.get(source);
    return state != null && state.error() != null
        ? state.error()
        : QueryError.of(
            SqlState.CANNOT_CONNECT_NOW,
            "the schema of source \"%s\" has not been imported yet".formatted(source));
  }

  private long hashSchema(List<Object> definitions) {
    Hasher hasher =
        Hashing.farmHashFingerprint64().newHasher().putUnencodedChars(definitions.toString());
    for (LogicalTable table : tables.values()) {
      hasher.putUnencodedChars(table.name() + " " + table.partitionColumn());
      table.columns().forEach(column -> hasher.putInt(column.type().hashCode()));
      for (LogicalTable.Partition partition : table.partitions()) {
        SourceTable part = partition.table();
        hasher
            .putLong(part.definitionHash())
            .putUnencodedChars(part.source() + part.name() + part.indexes() + partition.values());
      }
    }
    return hasher.hash().asLong();
  }
}
