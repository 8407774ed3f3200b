package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.SourceSchema;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which of a source's tables each name without a schema stands for. A name keeps the table that it
 * first stood for, so a new table of that name in another schema changes nothing.
 *
 * @param bindings by alias, which is a table's name or {@code SCHEMA.TABLE}
 * @param removedMillis by alias, the {@code boundMillis} of its last binding that was dropped, so
 *     that a node that has missed the removal cannot restore it
 */
public record TableBindings(
    Map<String, Binding> bindings, KnownColumns knownColumns, Map<String, Long> removedMillis) {
  static final TableBindings EMPTY = new TableBindings(Map.of(), KnownColumns.EMPTY, Map.of());

  /** Bounds the removals of the aliases that have no binding. The newest are kept. */
  private static final int MAX_UNBOUND_REMOVAL_COUNT = 1_000;

  private static final int MAX_MISSING_NAME_COUNT = 2_000;

  /** The OID of a binding whose name an import has found in no schema. */
  private static final long MISSING_OID = -1;

  /** Bindings that an earlier release stored lack the last two components. */
  public TableBindings {
    knownColumns = Objects.requireNonNullElse(knownColumns, KnownColumns.EMPTY);
    removedMillis = Objects.requireNonNullElse(removedMillis, Map.of());
  }

  /**
   * {@code boundMillis} is wall-clock time, and decides only between nodes that disagree. {@code
   * address} is the database in which the table was last seen, or null if that is unknown, and
   * {@code oid} its OID there, 0 if that is unknown, or -1 if no schema has had its name since.
   */
  public record Binding(TableName table, long boundMillis, @Nullable String address, long oid) {}

  /**
   * Gives an alias to each table that has none: its own name if that is free and the table is in
   * schema {@code public} or alone with the name, and otherwise {@code SCHEMA.TABLE}. A binding
   * outlives its table, except as in {@link #hasMoved}. Of the missing names outside {@code
   * configuredNames}, only the newest are kept.
   */
  TableBindings bindTables(
      List<TableName> tables,
      Set<String> configuredNames,
      long nowMillis,
      @Nullable String address,
      Map<TableName, Long> oids) {
    Map<String, Long> nameCounts =
        tables.stream().collect(Collectors.groupingBy(TableName::name, Collectors.counting()));
    Map<String, Binding> updated = new TreeMap<>(bindings);
    Set<String> keptNames = Sets.union(nameCounts.keySet(), listMissingNames(nameCounts.keySet()));
    updated
        .entrySet()
        .removeIf(entry ->
            !keptNames.contains(entry.getValue().table().name())
                && !configuredNames.contains(entry.getKey()));
    Set<TableName> existing = Set.copyOf(tables);
    updated
        .entrySet()
        .removeIf(entry ->
            !existing.contains(entry.getValue().table())
                && hasMoved(
                    entry.getValue(),
                    tables,
                    configuredNames.contains(entry.getKey()),
                    address,
                    oids));
    Map<String, Long> removals = new TreeMap<>(removedMillis);
    Sets.difference(bindings.keySet(), updated.keySet())
        .forEach(alias ->
            removals.merge(alias, requireNonNull(bindings.get(alias)).boundMillis(), Math::max));
    updated.replaceAll((_, binding) ->
        existing.contains(binding.table())
            ? new Binding(
                binding.table(),
                binding.boundMillis(),
                address == null ? binding.address() : address,
                oids.getOrDefault(binding.table(), binding.oid()))
            : nameCounts.containsKey(binding.table().name())
                ? binding
                : new Binding(
                    binding.table(), binding.boundMillis(), binding.address(), MISSING_OID));
    for (TableName table : tables) {
      Function<String, Binding> bind =
          alias ->
              new Binding(
                  table,
                  Math.max(nowMillis, removals.getOrDefault(alias, -1L) + 1),
                  address,
                  oids.getOrDefault(table, 0L));
      if (table.schema().equals("public") || nameCounts.getOrDefault(table.name(), 0L) == 1) {
        updated.computeIfAbsent(table.name(), bind);
      }
      Binding plain = updated.get(table.name());
      if (plain == null || !plain.table().equals(table)) {
        updated.computeIfAbsent(table.schema() + "." + table.name(), bind);
      }
    }
    return create(updated, knownColumns, removals);
  }

  /**
   * Returns the newest bound names outside {@code existingNames}. Their tables may return, as after
   * a {@code REVOKE}, a rebuild or a restore.
   */
  private Set<String> listMissingNames(Set<String> existingNames) {
    return bindings.values().stream()
        .filter(binding -> !existingNames.contains(binding.table().name()))
        .sorted(Comparator.comparingLong(Binding::boundMillis).reversed())
        .map(binding -> binding.table().name())
        .distinct()
        .limit(MAX_MISSING_NAME_COUNT)
        .collect(Collectors.toSet());
  }

  private static TableBindings create(
      Map<String, Binding> bindings, KnownColumns knownColumns, Map<String, Long> removals) {
    List<String> forgottenAliases =
        Maps.filterKeys(removals, alias -> !bindings.containsKey(alias)).entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .skip(MAX_UNBOUND_REMOVAL_COUNT)
            .map(Map.Entry::getKey)
            .toList();
    forgottenAliases.forEach(removals::remove);
    return new TableBindings(bindings, knownColumns, removals);
  }

  /**
   * Drops each of {@code aliases} whose table is missing, if schema {@code public} has a new one of
   * that name. A table in any other schema may be a staging copy.
   */
  TableBindings yieldToPublicTables(Set<String> aliases, List<TableName> tables) {
    Set<TableName> existing = Set.copyOf(tables);
    Set<TableName> bound =
        bindings.values().stream().map(Binding::table).collect(Collectors.toSet());
    Map<String, Binding> remaining = new TreeMap<>(bindings);
    Map<String, Long> removals = new TreeMap<>(removedMillis);
    bindings.forEach((alias, binding) -> {
      var successor = new TableName("public", alias);
      if (aliases.contains(alias)
          && !existing.contains(binding.table())
          && existing.contains(successor)
          && !bound.contains(successor)) {
        remaining.remove(alias);
        removals.merge(alias, binding.boundMillis(), Math::max);
      }
    });
    return create(remaining, knownColumns, removals);
  }

  /** Returns the aliases of the tables that {@link #recordColumns} has seen. */
  Set<String> listRecordedAliases() {
    return Maps.filterValues(
            bindings,
            binding ->
                knownColumns.namesByTable().containsKey(SqlText.quoteTableName(binding.table())))
        .keySet();
  }

  /** Records the columns of each table that is one of several partitions or copies. */
  TableBindings recordColumns(ClusterConfig config, String source, SourceSchema schema) {
    Set<TableName> names =
        config.tables().stream()
            .filter(table -> table.partitions().size() > 1 || table.group() != null)
            .flatMap(table -> table.partitions().stream())
            .filter(partition -> partition.source().equals(source))
            .flatMap(partition -> findTableName(partition).stream())
            .collect(Collectors.toSet());
    boolean listsAllTables =
        config.allTables().stream().anyMatch(entry -> entry.members().contains(source));
    return new TableBindings(
        bindings,
        knownColumns.addTables(
            schema.tables().stream()
                .filter(table ->
                    names.contains(table.name())
                        || (listsAllTables && !schema.childTables().contains(table.name())))
                .toList(),
            System.currentTimeMillis()),
        removedMillis);
  }

  /**
   * Returns whether the only table with a missing table's name is new, and replaces it: in another
   * database, or in schema {@code public} as the same table or after an import without the name,
   * unless a configured table uses the name.
   */
  private boolean hasMoved(
      Binding missing,
      List<TableName> tables,
      boolean isConfigured,
      @Nullable String address,
      Map<TableName, Long> oids) {
    List<TableName> candidates =
        tables.stream().filter(table -> table.name().equals(missing.table().name())).toList();
    boolean isRepointed =
        missing.address() != null && address != null && !missing.address().equals(address);
    return candidates.size() == 1
        && bindings.values().stream().map(Binding::table).noneMatch(candidates::contains)
        && (isRepointed
            || (!isConfigured
                && (missing.oid() == MISSING_OID
                    || Objects.equals(oids.get(candidates.getFirst()), missing.oid()))
                && candidates.getFirst().schema().equals("public")));
  }

  /** Returns the union without what either has dropped, with the earlier binding of each alias. */
  TableBindings mergeBindings(TableBindings other) {
    Map<String, Long> removals = new TreeMap<>(removedMillis);
    other.removedMillis.forEach((alias, millis) -> removals.merge(alias, millis, Math::max));
    Map<String, Binding> merged = new TreeMap<>();
    for (TableBindings record : List.of(this, other)) {
      record.bindings.forEach((alias, binding) -> {
        if (binding.boundMillis() > removals.getOrDefault(alias, -1L)) {
          merged.merge(
              alias,
              binding,
              (own, theirs) ->
                  !own.table().equals(theirs.table()) && theirs.boundMillis() < own.boundMillis()
                      ? theirs
                      : own);
        }
      });
    }
    return create(merged, knownColumns.mergeNames(other.knownColumns), removals);
  }

  /** Returns the name at the source of a partition's table, which need not exist. */
  Optional<TableName> findTableName(TableConfig.Partition partition) {
    return partition.schema() != null
        ? Optional.of(new TableName(partition.schema(), partition.table()))
        : Optional.ofNullable(bindings.get(partition.table())).map(Binding::table);
  }

  /** Returns whether {@code table} is what its name stands for without a schema. */
  boolean isBoundToOwnName(TableName table) {
    Binding binding = bindings.get(table.name());
    return binding != null && binding.table().equals(table);
  }

  /** Returns the existing tables by alias. */
  Map<String, SourceTable> mapAliases(SourceSchema schema) {
    Map<TableName, SourceTable> tables = Maps.uniqueIndex(schema.tables(), SourceTable::name);
    Map<String, SourceTable> aliases = new TreeMap<>();
    bindings.forEach((alias, binding) -> {
      SourceTable table = tables.get(binding.table());
      if (table != null) {
        aliases.put(alias, table);
      }
    });
    return aliases;
  }
}
