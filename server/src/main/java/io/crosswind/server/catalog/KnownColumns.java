package io.crosswind.server.catalog;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Every column that a source's partitions and copies have had. It tells a column that the source
 * has renamed or dropped from one that it has yet to add. Names are only added, so nodes can merge
 * their records in any order. See journal/catalog-renamed-columns.md.
 *
 * @param namesByTable sorted column names, by the quoted name of the stored table
 * @param firstSeenMillis when each table was first recorded, and each column that it did not have
 *     then, by quoted name
 */
public record KnownColumns(
    Map<String, List<String>> namesByTable, Map<String, Long> firstSeenMillis) {
  static final KnownColumns EMPTY = new KnownColumns(Map.of(), Map.of());

  /** A stored record may lack {@code firstSeenMillis}. */
  public KnownColumns {
    firstSeenMillis = Objects.requireNonNullElse(firstSeenMillis, Map.of());
  }

  KnownColumns addTables(List<SourceTable> tables, long nowMillis) {
    Map<String, List<String>> added = new TreeMap<>();
    Map<String, Long> addedMillis = new TreeMap<>();
    for (SourceTable table : tables) {
      String key = SqlText.quoteTableName(table.name());
      List<String> names = Lists.transform(table.columns(), Column::name);
      List<String> knownNames = namesByTable.get(key);
      added.put(key, names);
      if (knownNames == null) {
        addedMillis.put(key, nowMillis);
      } else {
        Sets.difference(Set.copyOf(names), Set.copyOf(knownNames))
            .forEach(name -> addedMillis.put(formatColumnKey(table.name(), name), nowMillis));
      }
    }
    return mergeNames(new KnownColumns(added, addedMillis));
  }

  /** Returns 0 if the time is unknown. */
  long getFirstSeenMillis(TableName table) {
    return firstSeenMillis.getOrDefault(SqlText.quoteTableName(table), 0L);
  }

  /** Returns whether {@code table} is known to have gained {@code column} after {@code millis}. */
  boolean isAddedAfter(TableName table, String column, long millis) {
    return firstSeenMillis.getOrDefault(formatColumnKey(table, column), -1L) >= millis;
  }

  private static String formatColumnKey(TableName table, String column) {
    return SqlText.quoteTableName(table) + "." + SqlText.quoteIdentifier(column);
  }

  KnownColumns mergeNames(KnownColumns other) {
    Map<String, List<String>> merged = new TreeMap<>(namesByTable);
    other.namesByTable.forEach((table, names) ->
        merged.put(
            table,
            ImmutableSortedSet.<String>naturalOrder()
                .addAll(merged.getOrDefault(table, List.of()))
                .addAll(names)
                .build()
                .asList()));
    Map<String, Long> mergedMillis = new TreeMap<>(firstSeenMillis);
    other.firstSeenMillis.forEach((key, millis) -> mergedMillis.merge(key, millis, Math::min));
    return new KnownColumns(merged, mergedMillis);
  }

  /** Returns, by logical column, the column that {@code stored} should have for it and lacks. */
  Map<String, String> mapLostColumns(
      TableConfig table, TableConfig.Partition configured, SourceTable stored) {
    TableConfig.Partition partition = selectCandidates(table, configured, stored);
    Set<String> lostNames =
        new HashSet<>(namesByTable.getOrDefault(SqlText.quoteTableName(stored.name()), List.of()));
    Set<String> candidateNames = listCandidateNames(partition);
    lostNames.addAll(candidateNames);
    stored.columns().forEach(column -> lostNames.remove(column.name()));
    Map<String, String> lostColumns = new TreeMap<>();
    if (lostNames.isEmpty()) {
      return lostColumns;
    }
    partition
        .columns()
        .forEach((name, sql) ->
            findIdentifier(sql)
                .filter(lostNames::contains)
                .ifPresent(storedName -> lostColumns.put(name, storedName)));
    lostNames.removeAll(partition.columns().keySet());
    lostNames.removeAll(lostColumns.values());
    lostNames.removeAll(table.optionalColumns());
    lostNames.removeAll(candidateNames);
    lostNames.forEach(name -> lostColumns.put(name, name));
    // No row can be checked against the declared values without it, so the whole table fails.
    lostColumns
        .keySet()
        .removeIf(name -> name.equals(table.partitionColumn()) && !table.derivesValues(partition));
    return lostColumns;
  }

  /**
   * Returns {@code configured} with one stored column for each list of candidates, and NULL for
   * each mapping to a lost column.
   */
  TableConfig.Partition resolveMappings(
      TableConfig table, TableConfig.Partition configured, SourceTable stored) {
    if (configured.columns().isEmpty() && configured.candidateColumns().isEmpty()) {
      return configured;
    }
    Map<String, String> columns =
        new LinkedHashMap<>(selectCandidates(table, configured, stored).columns());
    mapLostColumns(table, configured, stored)
        .keySet()
        .forEach(name -> columns.replace(name, TableConfig.Partition.NULL_EXPRESSION));
    return configured.withColumns(columns);
  }

  /** Returns the stored names in the lists of {@code partition}. */
  static Set<String> listCandidateNames(TableConfig.Partition partition) {
    if (partition.candidateColumns().isEmpty()) {
      return Set.of();
    }
    return partition.candidateColumns().values().stream()
        .flatMap(List::stream)
        .flatMap(sql -> findIdentifier(sql).stream())
        .collect(Collectors.toSet());
  }

  /** If no candidate exists, an optional column is NULL, and any other maps to the last one. */
  private static TableConfig.Partition selectCandidates(
      TableConfig table, TableConfig.Partition partition, SourceTable stored) {
    Map<String, String> columns = new LinkedHashMap<>(partition.columns());
    partition
        .candidateColumns()
        .forEach((name, candidates) ->
            columns.put(
                name,
                candidates.stream()
                    .filter(sql -> PartitionDeclaration.findStoredColumn(stored, sql).isPresent())
                    .findFirst()
                    .orElse(
                        table.optionalColumns().contains(name)
                            ? TableConfig.Partition.NULL_EXPRESSION
                            : candidates.getLast())));
    return partition.withColumns(columns);
  }

  static Optional<String> findIdentifier(String sql) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    return tokens.stream()
        .filter(token -> tokens.size() == 1 && token.isIdentifier() && !token.matches("null"))
        .map(SqlToken::value)
        .findFirst();
  }
}
