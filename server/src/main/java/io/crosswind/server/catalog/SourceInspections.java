package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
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
import io.crosswind.server.source.TableInspector.RowHashes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Connects to configured servers directly, without a cluster. */
record SourceInspections(SourceDriver driver, ClusterConfig config) {
  private static final int MAX_CONCURRENT_SERVER_COUNT = 16;
  private static final RowHashes UNREADABLE = createMarker("unreadable");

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
   * @param distinctCount the number of distinct contents; an empty table is distinct from all
   *     others
   * @param hasCommonRow whether two of the tables are known to have an equal row
   */
  record Contents(int distinctCount, boolean hasCommonRow) {
    private static Contents compare(Collection<RowHashes> hashes) {
      ToIntFunction<Function<RowHashes, String>> counter =
          field -> Set.copyOf(Collections2.transform(hashes, field::apply)).size();
      return new Contents(
          counter.applyAsInt(RowHashes::sum),
          Math.min(counter.applyAsInt(RowHashes::min), counter.applyAsInt(RowHashes::max))
              < hashes.size());
    }
  }

  /**
   * Compares the tables of each of {@code groups} for which that is possible. Large tables are
   * sampled, and views omitted, unless {@code readsAllRows}.
   */
  Map<String, Contents> compareContents(
      Map<String, List<SourceTable>> groups, boolean readsAllRows) {
    Map<String, List<SourceTable>> comparable =
        Maps.filterValues(
            groups,
            tables ->
                tables.size() > 1
                    && tables.stream()
                        .allMatch(table ->
                            !table.traits().readsForeignTable()
                                && !table.columns().isEmpty()
                                && (table.traits().isView()
                                    ? readsAllRows && isSmall(tables)
                                    : readsAllRows || isSmall(tables) || hasSampleKey(table))));
    Map<String, Collection<RowHashes>> hashes = new ConcurrentHashMap<>();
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
                        .computeIfAbsent(entry.getKey(), _ -> new ConcurrentLinkedQueue<>())
                        .add(
                            hashRows(
                                    reader,
                                    entry.getValue(),
                                    readsAllRows
                                        || isSmall(requireNonNull(groups.get(entry.getKey()))))
                                .orElse(createMarker("empty " + server.name())));
                  }
                  return true;
                }));
    hashes.values().removeIf(found -> found.contains(UNREADABLE));
    // Views that depend on row order can differ although their tables are equal.
    hashes
        .entrySet()
        .removeIf(entry ->
            Set.copyOf(entry.getValue()).size() > 1
                && !requireNonNull(groups.get(entry.getKey())).stream()
                    .allMatch(table -> table.traits().isDeterministic()));
    return Map.copyOf(Maps.transformValues(hashes, Contents::compare));
  }

  private static RowHashes createMarker(String text) {
    return new RowHashes(text, text, text);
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

  private static Optional<RowHashes> hashRows(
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
