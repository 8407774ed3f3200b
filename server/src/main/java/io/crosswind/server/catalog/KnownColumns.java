package io.crosswind.server.catalog;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Every column that a source's partitions and copies have had. It tells a column that the source
 * has renamed or dropped from one that it has yet to add. Names are only added, so nodes can merge
 * their records in any order. See journal/catalog-renamed-columns.md.
 *
 * @param namesByTable sorted column names, by the quoted name of the stored table
 */
public record KnownColumns(Map<String, List<String>> namesByTable) {
  static final KnownColumns EMPTY = new KnownColumns(Map.of());

  KnownColumns addTables(List<SourceTable> tables) {
    Map<String, List<String>> added = new TreeMap<>();
    tables.forEach(table ->
        added.put(
            SqlText.quoteTableName(table.name()), Lists.transform(table.columns(), Column::name)));
    return mergeNames(new KnownColumns(added));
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
    return new KnownColumns(merged);
  }

  /** Returns, by logical column, the column that {@code stored} once had for it and now lacks. */
  Map<String, String> mapLostColumns(
      TableConfig table, TableConfig.Partition partition, SourceTable stored) {
    Set<String> lostNames =
        new TreeSet<>(namesByTable.getOrDefault(SqlText.quoteTableName(stored.name()), List.of()));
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
    lostNames.forEach(name -> lostColumns.put(name, name));
    // No row can be checked against the declared values without it, so the whole table fails.
    lostColumns.keySet().removeIf(name -> name.equals(table.partitionColumn()));
    return lostColumns;
  }

  /** Returns {@code partition} with NULL for each mapping to a lost column. */
  TableConfig.Partition clearLostMappings(
      TableConfig table, TableConfig.Partition partition, SourceTable stored) {
    Map<String, String> columns = new LinkedHashMap<>(partition.columns());
    mapLostColumns(table, partition, stored)
        .keySet()
        .forEach(name -> columns.replace(name, TableConfig.Partition.NULL_EXPRESSION));
    return new TableConfig.Partition(
        partition.source(), partition.schema(), partition.table(), columns, partition.values());
  }

  private static Optional<String> findIdentifier(String sql) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    return tokens.stream()
        .filter(token -> tokens.size() == 1 && token.isIdentifier() && !token.matches("null"))
        .map(SqlToken::value)
        .findFirst();
  }
}
