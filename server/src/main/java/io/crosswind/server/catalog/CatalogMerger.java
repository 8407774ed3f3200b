package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ForeignKey;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.NameReuse;
import io.crosswind.planner.schema.PendingImports;
import io.crosswind.planner.schema.ServerEnvironment;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.SourceIdentity;
import io.crosswind.server.source.SourceSchema;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the logical catalog from the configuration and the sources' states. It does no I/O. */
final class CatalogMerger {
  private static final String PUBLIC_SCHEMA = "public";

  /** By identity, so that a merge computes only what belongs to newly imported tables. */
  private static final Cache<SourceTable, LogicalTable> SOURCE_TABLES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private static final LoadingCache<LogicalTable, Long> TABLE_HASHES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(CatalogMerger::hashTable);

  private CatalogMerger() {}

  /**
   * Returns the catalog of {@code config}.
   *
   * @param decidedLocale an earlier default locale that no missing source could change. Sources
   *     that have been added since affect it only from their first import.
   */
  static Catalog mergeCatalog(
      ClusterConfig fileConfig,
      Map<String, SourceState> sourceStates,
      @Nullable DatabaseLocale decidedLocale) {
    GroupTables groupTables = GroupTables.expandConfig(fileConfig, sourceStates);
    ClusterConfig config = groupTables.config();
    Map<String, SourceState> states = new HashMap<>();
    sourceStates.forEach((source, state) ->
        states.put(source, state.applySamples().markMappedTables(config, source)));
    Map<String, SourceSchema> schemas = new LinkedHashMap<>();
    Map<TableName, SourceTable> storedTables = new LinkedHashMap<>();
    Table<String, TableName, SourceTable> tablesBySource = HashBasedTable.create();
    for (SourceConfig source : config.sources()) {
      SourceState state = states.get(source.name());
      if (state != null && state.schema() != null) {
        schemas.put(source.name(), state.schema());
        state
            .schema()
            .tables()
            .forEach(table -> tablesBySource.put(source.name(), table.name(), table));
        state
            .bindings()
            .mapAliases(state.schema())
            .forEach(
                (alias, table) -> storedTables.put(new TableName(source.name(), alias), table));
      }
    }
    Set<TableName> relationNames = new HashSet<>(storedTables.keySet());
    config.tables().forEach(table -> relationNames.add(new TableName(PUBLIC_SCHEMA, table.name())));
    config.views().forEach(view -> relationNames.add(new TableName(PUBLIC_SCHEMA, view.name())));
    DatabaseLocale locale = Locales.chooseLocale(config.postgres().locale(), schemas.values());
    schemas.replaceAll(
        (_, schema) -> Locales.hasLocale(schema, locale) ? schema : schema.omitLocaleConstraints());
    var types = new TypeMerger(schemas, relationNames);
    Map<TableName, LogicalTable> tables = new LinkedHashMap<>();
    storedTables.forEach((name, stored) -> tables.put(name, getSourceTable(name, stored, types)));
    Map<TableName, QueryError> unavailableTables = new LinkedHashMap<>(groupTables.omittedTables());
    Map<TableName, List<String>> pendingSourcesByTable = new LinkedHashMap<>();
    for (TableConfig table : config.tables()) {
      var name = new TableName(PUBLIC_SCHEMA, table.name());
      try {
        var merger = new PartitionMerger(table, states, tablesBySource, types);
        tables.put(name, merger.mergeTable(name));
        List<String> pendingSources = merger.listSourcesWithUnknownTypes();
        if (!pendingSources.isEmpty()) {
          pendingSourcesByTable.put(name, pendingSources);
        }
      } catch (QueryException failure) {
        unavailableTables.put(name, failure.getError().withKind(QueryError.Kind.PERMANENT));
      }
    }

    types.mergeFunctions();
    Map<String, SourceProfile> profiles = new LinkedHashMap<>();
    Map<String, SourceProfile.Identity> identities = SourceIdentity.mapIdentities(config);
    for (SourceConfig source : config.sources()) {
      String name = source.name();
      profiles.put(
          name,
          createProfile(name, requireNonNull(identities.get(name)), schemas.get(name), locale));
    }
    var pendingImports =
        new PendingImports(
            locale.equals(decidedLocale) ? List.of() : Locales.listDecidingSources(config, schemas),
            pendingSourcesByTable);
    List<ForeignKey> foreignKeys = ForeignKeyMerger.mergeForeignKeys(schemas, tables.values());
    Map<TableName, List<NameReuse>> nameReuses = NameReuses.mapReuses(schemas, tables.values());
    List<Object> definitions =
        List.of(
            pendingImports,
            locale,
            profiles,
            types.listTypes(),
            types.listCollationDefinitions(),
            unavailableTables,
            nameReuses,
            foreignKeys.hashCode());
    return new Catalog(
            hashSchema(definitions, tables.values()),
            locale,
            Collections.unmodifiableMap(tables),
            Collections.unmodifiableMap(profiles),
            types.listTypes(),
            types.listCollationDefinitions(),
            Collections.unmodifiableMap(unavailableTables),
            null,
            pendingImports)
        .withForeignKeys(foreignKeys)
        .withNameReuses(nameReuses);
  }

  private static LogicalTable getSourceTable(TableName name, SourceTable stored, TypeMerger types) {
    TypeMerger.SourceTypes sourceTypes = types.getSourceTypes(stored.source());
    if (!stored.columns().stream().map(Column::type).allMatch(sourceTypes::isUnaffected)) {
      return createSourceTable(name, stored, types);
    }
    LogicalTable table = SOURCE_TABLES.getIfPresent(stored);
    if (table == null || !table.name().equals(name)) {
      table = createSourceTable(name, stored, types);
      SOURCE_TABLES.put(stored, table);
    }
    return table;
  }

  private static LogicalTable createSourceTable(
      TableName name, SourceTable stored, TypeMerger types) {
    StoredPartition partition =
        StoredPartition.create(
            stored, Map.of(), Map.of(), null, types.getSourceTypes(stored.source()));
    SourceTable table = partition.createTable(partition.listColumns(), new TypeWidening(types));
    return new LogicalTable(
        name,
        table.columns(),
        table.primaryKey(),
        null,
        List.of(new LogicalTable.Partition(table, List.of())));
  }

  private static SourceProfile createProfile(
      String source,
      SourceProfile.Identity identity,
      @Nullable SourceSchema schema,
      DatabaseLocale locale) {
    return schema == null
        ? new SourceProfile(source, 0, false, "UTF8", ServerEnvironment.UNKNOWN, identity)
        : new SourceProfile(
            source,
            schema.majorVersion(),
            Locales.hasLocale(schema, locale),
            schema.encoding(),
            schema.environment(),
            identity);
  }

  private static long hashSchema(List<Object> definitions, Collection<LogicalTable> tables) {
    Hasher hasher =
        Hashing.farmHashFingerprint64().newHasher().putUnencodedChars(definitions.toString());
    tables.forEach(table -> hasher.putLong(TABLE_HASHES.get(table)));
    return hasher.hash().asLong();
  }

  private static long hashTable(LogicalTable table) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    hasher.putUnencodedChars(table.name() + " " + table.partitionColumn());
    table
        .columns()
        .forEach(
            column -> hasher.putInt(column.name().hashCode()).putInt(column.type().hashCode()));
    table.partitions().forEach(partition -> hasher.putInt(partition.values().hashCode()));
    Stream.concat(
            table.partitions().stream().map(LogicalTable.Partition::table), table.copies().stream())
        .forEach(part ->
            hasher
                .putLong(part.definitionHash())
                .putInt(part.comments().hashCode())
                .putUnencodedChars(part.source() + part.name() + part.indexes() + part.mapping()));
    return hasher.hash().asLong();
  }
}
