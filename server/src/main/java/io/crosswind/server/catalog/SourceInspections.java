package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceErrors;
import io.crosswind.server.source.SourceSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Connects to configured servers directly, without a cluster. */
record SourceInspections(SourceDriver driver, ClusterConfig config) {
  private static final int MAX_CONCURRENT_SERVER_COUNT = 16;
  private static final String UNREADABLE = "unreadable";

  /**
   * Larger tables are sampled by their first rows in key order, if every source has the same order.
   */
  private static final double MAX_HASHED_ROW_COUNT = 1e5;

  /** Runs {@code action} for each server at once, and returns the results by server name. */
  <T> Map<String, T> mapServers(List<ServerConfig> servers, Function<ServerConfig, T> action) {
    Map<String, T> results = new LinkedHashMap<>();
    servers.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_SERVER_COUNT,
                server -> Map.entry(server.name(), action.apply(server))))
        .forEach(result -> results.put(result.getKey(), result.getValue()));
    return results;
  }

  List<ServerConfig> listPrimaries() {
    return config.sources().stream().map(source -> source.servers().getFirst()).toList();
  }

  /** Throws an error that names the source. */
  <T> T inspectServer(ServerConfig server, Function<SchemaReader, T> action) {
    try {
      return driver.inspectServer(server, config.security(), action);
    } catch (QueryException failure) {
      throw new QueryException(SourceErrors.nameSource(server, failure.getError()), failure);
    }
  }

  /** Returns the state that a new cluster would have. */
  SourceState importState(SchemaReader reader, String server) {
    SourceSchema schema = reader.importSchema(config.planner().trustsStatistics());
    TableBindings bindings =
        TableBindings.EMPTY.bindTables(
            Lists.transform(schema.tables(), SourceTable::name), Set.of(), 0, null, Map.of());
    List<PartitionCheck> checks = new ArrayList<>();
    PartitionDeclaration.mapDeclarations(config, server, schema, bindings)
        .forEach((declaration, table) ->
            declaration
                .checkAtSource(reader.inspectTable(table), config.postgres().timeZone())
                .ifPresent(checks::add));
    return SourceState.create(schema, bindings, checks, null, List.of());
  }

  /**
   * Returns, for each of {@code groups} whose tables can be compared, the number of distinct
   * nonempty contents among them; an empty table counts as distinct from all others. Large tables
   * are sampled, and views omitted, unless {@code readsAllRows}.
   */
  Map<String, Integer> countDistinctContents(
      Map<String, List<SourceTable>> groups, boolean readsAllRows) {
    Map<String, List<SourceTable>> comparable =
        Maps.filterValues(
            groups,
            tables ->
                tables.size() > 1
                    && tables.stream()
                        .allMatch(table ->
                            !table.traits().readsForeignTable()
                                && (table.traits().isView()
                                    ? readsAllRows && isSmall(tables)
                                    : readsAllRows || isSmall(tables) || hasSampleKey(table))));
    Map<String, Set<String>> hashes = new ConcurrentHashMap<>();
    Map<String, List<Map.Entry<String, SourceTable>>> work =
        comparable.entrySet().stream()
            .flatMap(
                group -> group.getValue().stream().map(table -> Map.entry(group.getKey(), table)))
            .collect(Collectors.groupingBy(entry -> entry.getValue().source()));
    mapServers(
        listPrimaries().stream().filter(server -> work.containsKey(server.name())).toList(),
        server ->
            inspectServer(
                server,
                reader -> {
                  for (Map.Entry<String, SourceTable> entry :
                      requireNonNull(work.get(server.name()))) {
                    hashes
                        .computeIfAbsent(entry.getKey(), _ -> ConcurrentHashMap.newKeySet())
                        .add(
                            hashRows(
                                    reader,
                                    entry.getValue(),
                                    readsAllRows
                                        || isSmall(requireNonNull(groups.get(entry.getKey()))))
                                .orElse("empty " + server.name()));
                  }
                  return true;
                }));
    hashes.values().removeIf(found -> found.contains(UNREADABLE));
    // Views that depend on row order can differ although their tables are equal.
    hashes
        .entrySet()
        .removeIf(entry ->
            entry.getValue().size() > 1
                && !requireNonNull(groups.get(entry.getKey())).stream()
                    .allMatch(table -> table.traits().isDeterministic()));
    return Maps.transformValues(hashes, Set::size);
  }

  private static boolean hasSampleKey(SourceTable table) {
    return !table.primaryKey().isEmpty()
        && table.columns().stream()
            .filter(column -> table.primaryKey().contains(column.name()))
            .allMatch(column ->
                column
                    .type()
                    .name()
                    .matches("(smallint|integer|bigint|numeric|uuid|date|timestamp)\\b.*"));
  }

  /** Returns SQL whose text does not depend on a modifier that widening removes. */
  private static String normalizeValue(String sql, ValueType type) {
    if (type.name().matches("numeric(\\(.*\\))?")) {
      return "trim_scale(%s)".formatted(sql);
    }
    return type.name().matches("character\\(\\d+\\)|bpchar") ? sql + "::text" : sql;
  }

  private static boolean isSmall(List<SourceTable> tables) {
    return tables.stream().allMatch(table -> table.rowCount() <= MAX_HASHED_ROW_COUNT);
  }

  private static Optional<String> hashRows(
      SchemaReader reader, SourceTable table, boolean readsAllRows) {
    Function<String, String> toSql =
        name -> table.mapping().expressions().getOrDefault(name, SqlText.quoteIdentifier(name));
    // A cast would keep the key's index from supplying the order.
    Function<String, String> toStoredSql =
        name ->
            Optional.ofNullable(table.mapping().widenedIntegers().get(name))
                .map(SqlText::quoteIdentifier)
                .orElse(toSql.apply(name));
    try {
      return reader
          .inspectTable(table)
          .hashRows(
              table.columns().stream()
                  .map(column -> normalizeValue(toSql.apply(column.name()), column.type()))
                  .toList(),
              readsAllRows ? List.of() : table.primaryKey().stream().map(toStoredSql).toList());
    } catch (QueryException failure) {
      // Such as an unpopulated materialized view, or a view that fails or is slow.
      if (!failure.getError().sqlState().matches("55000|57014|(2[12]|42|P0).*")) {
        throw failure;
      }
      return Optional.of(UNREADABLE);
    }
  }
}
