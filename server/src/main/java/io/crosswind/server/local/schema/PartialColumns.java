package io.crosswind.server.local.schema;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Explains an unknown column that only some partitions of a table have, as during a migration. */
final class PartialColumns {
  private static final int MAX_NAMED_SOURCE_COUNT = 10;
  private static final Pattern MESSAGE_PATTERN =
      Pattern.compile("column (?:\"(?<quoted>.*)\"|[^.]*\\.(?<qualified>.*)) does not exist");

  private PartialColumns() {}

  /**
   * Returns {@code error} with the sources that lack its column, if {@code sql} names such a table.
   */
  static Optional<UnavailableRelationException> explainMissingColumn(
      QueryError error, String sql, Catalog catalog) {
    Matcher message = MESSAGE_PATTERN.matcher(error.message());
    if (!message.matches()) {
      return Optional.empty();
    }
    String column = message.group(message.group("quoted") == null ? "qualified" : "quoted");
    Set<Map.Entry<String, TableName>> tablesWithColumn = new HashSet<>();
    catalog.tables().values().stream()
        .filter(table -> !table.name().schema().equals("public") && hasColumn(table, column))
        .map(table -> table.partitions().getFirst().table())
        .forEach(stored -> tablesWithColumn.add(Map.entry(stored.source(), stored.name())));
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    for (int index = 1; index < tokens.size() && !tablesWithColumn.isEmpty(); index++) {
      String schema =
          index > 1 && tokens.get(index - 1).matches(".")
              ? tokens.get(index - 2).value()
              : "public";
      LogicalTable table = catalog.tables().get(new TableName(schema, tokens.get(index).value()));
      if (table == null || !tokens.get(index).isIdentifier() || hasColumn(table, column)) {
        continue;
      }
      List<String> sources =
          table.partitions().stream()
              .map(LogicalTable.Partition::table)
              .filter(
                  stored -> !tablesWithColumn.contains(Map.entry(stored.source(), stored.name())))
              .map(SourceTable::source)
              .toList();
      if (!sources.isEmpty() && sources.size() < table.partitions().size()) {
        return Optional.of(
            new UnavailableRelationException(
                table.name(), error.withMessage(formatMessage(error, table, sources))));
      }
    }
    return Optional.empty();
  }

  private static boolean hasColumn(LogicalTable table, String column) {
    return table.columns().stream().map(Column::name).anyMatch(column::equals);
  }

  private static String formatMessage(QueryError error, LogicalTable table, List<String> sources) {
    return "%s: table \"%s\" lacks it at %d of %d sources (%s); to read it at the others, list it under columns or optional_columns"
        .formatted(
            error.message(),
            table.name().name(),
            sources.size(),
            table.partitions().size(),
            String.join(
                ", ",
                sources.stream()
                    .limit(MAX_NAMED_SOURCE_COUNT)
                    .map("source \"%s\""::formatted)
                    .toList()));
  }
}
