package io.crosswind.testbed.fleet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.crosswind.testbed.process.TestbedException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies tables with their keys and indexes from PostgreSQL to MySQL, in types that map back to the
 * same values.
 *
 * @param random chooses among the types and collations that can hold a column; null for the usual
 */
record MySqlConverter(
    Connection origin, Connection target, MySqlProduct product, @Nullable RandomGenerator random) {
  private static final int BATCH_ROW_COUNT = 2_000;
  private static final int MAX_TINY_LENGTH = 60;
  private static final int MAX_ENUM_LABEL_COUNT = 30;

  private record Column(String name, String type, boolean isNotNull, String newType) {}

  /** Copies the parts of {@code tables} that {@code source} has. */
  void copyTables(String source, List<TablePlacement> tables) throws SQLException {
    origin.setAutoCommit(false);
    queryOrigin(
        "SELECT set_config('TimeZone', 'UTC', true), set_config('IntervalStyle', 'postgres', true), set_config('extra_float_digits', '1', true)");
    for (TablePlacement table : tables) {
      if (table instanceof TablePlacement.Partitioned partitioned) {
        for (TablePlacement.Partition partition : partitioned.partitions()) {
          if (partition.source().equals(source)) {
            copyTable(table.name(), partitioned.partitionColumn(), partition.values());
          }
        }
      } else if (table.equals(new TablePlacement.Single(table.name(), source))) {
        copyTable(table.name(), null, List.of());
      }
    }
  }

  /** Adds a constraint for {@code values} of {@code partitionColumn} if the original has one. */
  private void copyTable(String table, @Nullable String partitionColumn, List<String> values)
      throws SQLException {
    String oid = "'%s'::regclass".formatted(quoteOriginName(table).replace("'", "''"));
    List<Column> columns = new ArrayList<>();
    for (List<String> row :
        queryOrigin(
            "SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = %s AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
                .formatted(oid))) {
      columns.add(
          new Column(
              row.get(0),
              row.get(1),
              row.get(2).equals("t"),
              chooseType(table, row.get(0), row.get(1))));
    }
    var definitions = new StringJoiner(", ", "CREATE TABLE " + quoteName(table) + " (", ")");
    columns.forEach(column ->
        definitions.add(
            quoteName(column.name())
                + " "
                + column.newType()
                + (column.isNotNull() ? " NOT NULL" : " NULL")));
    var indexes =
        new StringJoiner(", ", "ALTER TABLE " + quoteName(table) + " ", "").setEmptyValue("DO 0");
    for (List<String> index :
        queryOrigin(
            "SELECT indisprimary, indkey FROM pg_index WHERE indrelid = %s ORDER BY indexrelid"
                .formatted(oid))) {
      String key =
          Arrays.stream(index.get(1).split(" ", -1))
              .map(number -> columns.get(Integer.parseInt(number) - 1))
              .map(column ->
                  quoteName(column.name())
                      + (column.newType().matches("\\w*(TEXT|BLOB).*") ? "(4)" : ""))
              .collect(joining(", ", "(", ")"));
      var _ =
          index.getFirst().equals("t")
              ? definitions.add("PRIMARY KEY " + key)
              : indexes.add("ADD INDEX " + key);
    }
    if (partitionColumn != null
        && !values.isEmpty()
        && columns.stream()
            .noneMatch(column ->
                column.name().equals(partitionColumn) && column.newType().contains("utf16"))
        && values.stream().allMatch(value -> value.matches("[\\w -]*"))
        && !queryOrigin(
                "SELECT 1 FROM pg_constraint WHERE conrelid = %s AND contype = 'c'".formatted(oid))
            .isEmpty()) {
      boolean isText =
          columns.stream()
              .anyMatch(column ->
                  column.name().equals(partitionColumn)
                      && column.type().matches("text|character.*"));
      definitions.add(
          (isText ? "CHECK (CAST(%s AS BINARY) IN ('%s'))" : "CHECK (%s IN (%s))")
              .formatted(quoteName(partitionColumn), String.join(isText ? "', '" : ", ", values)));
    }
    executeAtTarget(definitions.toString());
    copyRows(table, columns);
    executeAtTarget(indexes + "; ANALYZE TABLE " + quoteName(table));
  }

  private void copyRows(String table, List<Column> columns) throws SQLException {
    try (Statement statement = origin.createStatement()) {
      statement.setFetchSize(BATCH_ROW_COUNT);
      ResultSet rows = statement.executeQuery("SELECT * FROM " + quoteOriginName(table));
      List<String> batch = new ArrayList<>();
      for (boolean hasRow = rows.next(); hasRow; ) {
        var row = new StringJoiner(",", "(", ")");
        for (int index = 0; index < columns.size(); index++) {
          row.add(formatLiteral(rows.getString(index + 1), columns.get(index).type()));
        }
        batch.add(row.toString());
        hasRow = rows.next();
        if (!hasRow || batch.size() == BATCH_ROW_COUNT) {
          executeAtTarget("INSERT INTO " + quoteName(table) + " VALUES " + String.join(",", batch));
          batch.clear();
        }
      }
    }
  }

  private static String formatLiteral(@Nullable String text, String type) {
    if (text == null) {
      return "NULL";
    }
    return switch (type) {
      case "boolean" -> text.equals("t") ? "1" : "0";
      case "bytea" -> "X'" + text.substring(2) + "'";
      case "timestamp with time zone" -> "'" + text.replace("+00", "") + "'";
      default ->
          text.matches("[\\w .:+-]*")
              ? "'" + text + "'"
              : "_utf8mb4 X'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'";
    };
  }

  private String chooseType(String table, String column, String type) throws SQLException {
    String select =
        "SELECT %%s FROM (SELECT %s AS v FROM %s) s"
            .formatted(
                quoteOriginName(column).replace("%", "%%"),
                quoteOriginName(table).replace("%", "%%"));
    List<String> types = new ArrayList<>();
    switch (type.replaceFirst("\\(.*", "")) {
      case "smallint", "integer", "bigint", "numeric" -> {
        types.add(type.equals("numeric(20,0)") ? "BIGINT UNSIGNED" : type);
        if (random != null && isTrue(select, "coalesce(min(v) >= 0 AND max(v) < 65536, true)")) {
          types.add(
              type.equals("integer")
                  ? "SMALLINT UNSIGNED"
                  : type.equals("bigint") ? "INT ZEROFILL" : types.getFirst());
        }
      }
      case "text", "character varying" -> addTextTypes(types, select, type);
      case "boolean" -> types.add("BIT(1)");
      case "real" -> types.add("FLOAT");
      case "double precision" -> types.add("DOUBLE");
      case "date", "uuid" -> types.add(type);
      case "interval" -> types.add("TIME(6)");
      case "bytea" -> types.addAll(List.of("VARBINARY(100)", "BLOB"));
      case "timestamp without time zone", "timestamp with time zone" -> {
        String name = type.contains("without") ? "DATETIME" : "TIMESTAMP";
        if (isTrue(select, "coalesce(bool_and(v = date_trunc('second', v)), true)")) {
          types.add(name);
        }
        types.add(name + "(6)");
      }
      default ->
          throw new TestbedException(
              "MySQL has no type for %s of %s.%s".formatted(type, table, column));
    }
    return pickItem(types);
  }

  private void addTextTypes(List<String> types, String select, String type) throws SQLException {
    int length =
        Integer.parseInt(
            queryOrigin(select.formatted("coalesce(max(length(v)), 0)")).getFirst().getFirst());
    String size =
        type.equals("text") ? "(" + Math.max(32, length) + ")" : type.replaceFirst("[a-z ]+", "");
    if (random == null) {
      types.add("VARCHAR" + size + " CHARACTER SET utf8mb4");
      return;
    }
    List<String> values =
        queryOrigin(select.formatted("DISTINCT v") + " WHERE v IS NOT NULL ORDER BY 1").stream()
            .map(List::getFirst)
            .toList();
    List<String> collations =
        new ArrayList<>(
            List.of("utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_bin", "utf16_general_ci"));
    collations.addAll(
        product == MySqlProduct.MYSQL
            ? List.of("utf8mb4_0900_ai_ci", "utf8mb4_0900_bin")
            : List.of("utf8mb4_general_nopad_ci", "utf8mb4_nopad_bin"));
    if (values.stream().allMatch(ISO_8859_1.newEncoder()::canEncode)) {
      collations.addAll(List.of("latin1_swedish_ci", "latin1_german2_ci", "utf8mb3_general_ci"));
    }
    String collation = " COLLATE " + pickItem(collations);
    boolean isPadded = values.stream().anyMatch(value -> value.endsWith(" "));
    if (type.equals("text")) {
      types.addAll(
          Collections.nCopies(
              3, (length < MAX_TINY_LENGTH ? "TINYTEXT" : "MEDIUMTEXT") + collation));
      types.add("TEXT" + collation);
    } else {
      types.add("VARCHAR" + size + collation);
      types.add((isPadded ? "VARCHAR" : "CHAR") + size + collation);
    }
    if (type.equals("text")
        && !values.isEmpty()
        && values.size() < MAX_ENUM_LABEL_COUNT
        && values.stream().allMatch(value -> value.matches("[\\p{L}']{1,60}"))) {
      types.add(
          values.reversed().stream()
              .map(value -> value.replace("'", "''"))
              .collect(joining("','", "ENUM('", "') COLLATE utf8mb4_bin")));
    }
  }

  private String pickItem(List<String> items) {
    return items.get(random == null ? 0 : random.nextInt(items.size()));
  }

  private boolean isTrue(String select, String aggregate) throws SQLException {
    return queryOrigin(select.formatted(aggregate)).getFirst().getFirst().equals("t");
  }

  private List<List<String>> queryOrigin(String sql) throws SQLException {
    List<List<String>> result = new ArrayList<>();
    try (Statement statement = origin.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        result.add(new ArrayList<>());
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          result.getLast().add(rows.getString(column));
        }
      }
    }
    return result;
  }

  private void executeAtTarget(String sql) throws SQLException {
    try (Statement statement = target.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  private static String quoteName(String name) {
    return '`' + name.replace("`", "``") + '`';
  }

  private static String quoteOriginName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
