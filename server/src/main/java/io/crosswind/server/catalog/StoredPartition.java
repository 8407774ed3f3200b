package io.crosswind.server.catalog;

import com.google.common.collect.Maps;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.source.PartitionGuard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A source table with the configuration's column mapping applied.
 *
 * @param fields by logical column, in order
 * @param guard see {@link TableMapping#guard}
 * @param lossMessages by logical column that the source has renamed or dropped, the error to raise
 */
record StoredPartition(
    SourceTable stored,
    Map<String, Field> fields,
    TableMapping.@Nullable Guard guard,
    Map<String, String> lossMessages) {
  /**
   * One column at the source.
   *
   * @param type with logical type names
   * @param storedName the stored column whose values it has, or null if it is computed
   */
  record Field(String sql, ValueType type, boolean isNotNull, @Nullable String storedName) {}

  /**
   * A renamed column keeps the position of its stored column.
   *
   * @param expressionTypes the type of each expression in {@code columns} that is not a plain name
   */
  static StoredPartition create(
      SourceTable stored,
      Map<String, String> columns,
      Map<String, ValueType> expressionTypes,
      TableMapping.@Nullable Guard guard,
      TypeMerger.SourceTypes types) {
    Map<String, Field> fields = new LinkedHashMap<>();
    Map<String, String> renamed = new LinkedHashMap<>();
    columns.forEach((name, sql) ->
        PartitionDeclaration.findStoredColumn(stored, sql)
            .ifPresent(column -> renamed.put(name, column.name())));
    Consumer<String> addExpression =
        name -> {
          ValueType type = expressionTypes.get(name);
          if (type != null) {
            fields.put(name, types.createField("(" + columns.get(name) + ")", type, false, null));
          }
        };
    for (Column column : stored.columns()) {
      Field field =
          types.createField(
              SqlText.quoteIdentifier(column.name()),
              column.type(),
              column.isNotNull(),
              column.name());
      if (!columns.containsKey(column.name()) && !renamed.containsValue(column.name())) {
        fields.put(column.name(), field);
      }
      renamed.forEach((name, storedName) -> {
        if (storedName.equals(column.name())) {
          fields.put(name, field);
        }
      });
      addExpression.accept(column.name());
    }
    columns.keySet().forEach(addExpression);
    return new StoredPartition(stored, fields, guard, Map.of());
  }

  /** {@code lostColumns} is the result of {@link KnownColumns#mapLostColumns}. */
  StoredPartition withLostColumns(String logicalTable, Map<String, String> lostColumns) {
    Map<String, String> messages = new HashMap<>(lossMessages);
    lostColumns.forEach((name, storedName) ->
        messages.put(name, describeLostColumn(logicalTable, name, storedName)));
    return new StoredPartition(stored, fields, guard, messages);
  }

  StoredPartition omitFields(Set<String> names) {
    Map<String, Field> remaining = new LinkedHashMap<>(fields);
    remaining.keySet().removeAll(names);
    return new StoredPartition(stored, remaining, guard, lossMessages);
  }

  static String describeLostColumn(String logicalTable, String name, String storedName) {
    return ("column \"%s\" of table \"%s\" is unreadable here, because the stored column \"%s\" was"
            + " renamed, dropped or never added; in the configuration, map it to its new name or to NULL with the key columns")
        .formatted(name, logicalTable, storedName);
  }

  boolean hasLostColumn(String name) {
    return lossMessages.containsKey(name) && !fields.containsKey(name);
  }

  boolean isGenerated(String name) {
    Field field = fields.get(name);
    return field != null
        && stored.columns().stream()
            .anyMatch(column -> column.isGenerated() && column.name().equals(field.storedName()));
  }

  List<Column> listColumns() {
    return fields.entrySet().stream()
        .map(entry ->
            new Column(
                entry.getKey(),
                entry.getValue().type(),
                entry.getValue().isNotNull(),
                isGenerated(entry.getKey())))
        .toList();
  }

  /** Returns the table with exactly {@code logicalColumns}, whose types are at least as wide. */
  SourceTable createTable(List<Column> logicalColumns, TypeWidening widening) {
    Map<String, String> expressions = new LinkedHashMap<>();
    Map<String, String> widenedIntegers = new LinkedHashMap<>();
    Map<String, TableMapping.Origin> origins = new LinkedHashMap<>();
    Map<String, String> logicalNames = new HashMap<>();
    Map<String, ColumnStatistics> statistics = new HashMap<>();
    Map<String, String> comments =
        new TreeMap<>(Maps.filterKeys(stored.comments(), String::isEmpty));
    for (Column column : logicalColumns) {
      Field field = fields.get(column.name());
      String lossMessage = lossMessages.get(column.name());
      if (field == null) {
        origins.put(column.name(), new TableMapping.Origin(null, lossMessage));
      }
      if (field == null && lossMessage != null) {
        expressions.put(
            column.name(),
            PartitionGuard.formatLostColumn(
                lossMessage, stored, widening.formatNull(column.type(), stored.source())));
        continue;
      }
      if (field == null) {
        expressions.put(column.name(), widening.formatNull(column.type(), stored.source()));
        statistics.put(
            column.name(), new ColumnStatistics(1, 0, 0, List.of(), List.of(), List.of(), 0));
        continue;
      }
      String sql = widening.formatCast(field.sql(), field.type(), column.type(), stored.source());
      if (!sql.equals(SqlText.quoteIdentifier(column.name()))) {
        expressions.put(column.name(), sql);
      }
      String storedName = field.storedName();
      if (storedName != null) {
        if (expressions.containsKey(column.name())) {
          origins.put(column.name(), new TableMapping.Origin(storedName, null));
        }
        logicalNames.putIfAbsent(storedName, column.name());
        statistics.compute(column.name(), (_, _) -> stored.columnStatistics().get(storedName));
        comments.compute(column.name(), (_, _) -> stored.comments().get(storedName));
        if (!sql.equals(field.sql())
            && widening.isInteger(field.type())
            && widening.isInteger(column.type())) {
          widenedIntegers.put(column.name(), storedName);
        }
      }
    }
    List<String> key = renamePrefix(stored.primaryKey(), logicalNames);
    List<SourceTable.Index> indexes = new ArrayList<>();
    for (SourceTable.Index index : stored.indexes()) {
      List<String> prefix = renamePrefix(index.columns(), logicalNames);
      if (!prefix.isEmpty()) {
        indexes.add(
            new SourceTable.Index(
                prefix,
                index.isUnique() && prefix.size() == index.columns().size(),
                index.isEqualityOnly()));
      }
    }
    return new SourceTable(
        stored.source(),
        stored.name(),
        logicalColumns,
        key.size() == stored.primaryKey().size() ? key : List.of(),
        List.copyOf(indexes),
        stored.isHeap(),
        stored.rowCount(),
        stored.pageCount(),
        statistics,
        stored.definitionHash(),
        stored.allVisibleFraction(),
        stored.traits(),
        expressions.isEmpty() && guard == null
            ? TableMapping.IDENTITY
            : new TableMapping(expressions, widenedIntegers, guard, origins),
        comments,
        stored.needsPlanHints());
  }

  /** Returns the logical names of {@code storedNames}, up to the first that has none. */
  private static List<String> renamePrefix(
      List<String> storedNames, Map<String, String> logicalNames) {
    return storedNames.stream().map(logicalNames::get).takeWhile(Objects::nonNull).toList();
  }
}
