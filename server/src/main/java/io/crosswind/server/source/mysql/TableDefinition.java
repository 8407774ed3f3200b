package io.crosswind.server.source.mysql;

import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.crosswind.planner.dialect.mysql.MySqlText;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The text of {@code SHOW CREATE TABLE}, which covers a table's columns, keys, constraints,
 * partitions and engine.
 */
record TableDefinition(String sql) {
  /** The account may not read the table, which need not exist. */
  static final TableDefinition DENIED = new TableDefinition("");

  private static final int MAX_SCRIPT_TABLE_COUNT = 200;

  /** A name may contain a line break, and a literal may contain a backtick. */
  private static final Pattern QUOTED_TEXT = Pattern.compile("`[^`]*+`|'(?:[^'\\\\]++|\\\\.)*+'");

  private static final Pattern ENGINE = Pattern.compile("\n\\).*? ENGINE=(\\w+)");
  private static final Pattern NEXT_ID =
      Pattern.compile("(\n\\).*? ENGINE=\\w+) AUTO_INCREMENT=\\d+");

  static String formatStatement(TableName table) {
    return "SHOW CREATE TABLE " + MySqlText.quoteTableName(table);
  }

  static TableDefinition parseRow(MySqlConnection.Row row) {
    return new TableDefinition(NEXT_ID.matcher(row.getString(1)).replaceFirst("$1"));
  }

  /** Returns the definitions of those {@code tables} that are not known to be missing. */
  static Map<TableName, TableDefinition> readDefinitions(
      MySqlConnection connection, List<TableName> tables) {
    Map<TableName, TableDefinition> definitions = new HashMap<>();
    for (int startIndex = 0; startIndex < tables.size(); ) {
      List<TableName> part =
          tables.subList(startIndex, Math.min(tables.size(), startIndex + MAX_SCRIPT_TABLE_COUNT));
      List<List<MySqlConnection.Row>> results = new ArrayList<>();
      try {
        connection.executeScript(
            part.stream().map(TableDefinition::formatStatement).collect(joining("; ")), results);
      } catch (QueryException failure) {
        int number = MySqlErrors.getErrorNumber(failure);
        if (number == MySqlErrors.TABLE_ACCESS_DENIED) {
          definitions.put(part.get(results.size()), DENIED);
        } else if (number != MySqlErrors.UNKNOWN_TABLE) {
          throw failure;
        }
        startIndex++;
      }
      for (int index = 0; index < results.size(); index++) {
        definitions.put(part.get(index), parseRow(results.get(index).getFirst()));
      }
      startIndex += results.size();
    }
    return definitions;
  }

  /** Returns false for a view and for {@link #DENIED}. */
  boolean isTable() {
    return sql.startsWith("CREATE TABLE ");
  }

  /** Returns a positive number, or 0 unless {@link #isTable}. */
  long computeHash() {
    return isTable()
        ? Hashing.farmHashFingerprint64().hashUnencodedChars(sql).asLong() >>> 1 | 1
        : 0;
  }

  String getEngine() {
    return ENGINE
        .matcher(QUOTED_TEXT.matcher(sql).replaceAll(""))
        .results()
        .map(match -> match.group(1))
        .findFirst()
        .orElse("unknown");
  }

  boolean hasSnapshots() {
    return getEngine().equals("InnoDB");
  }

  /** Returns one line for each column, key and constraint; none if a name has a line break. */
  List<String> listLines() {
    return QUOTED_TEXT.matcher(sql).results().anyMatch(quoted -> quoted.group().contains("\n"))
        ? List.of()
        : sql.lines().toList();
  }
}
