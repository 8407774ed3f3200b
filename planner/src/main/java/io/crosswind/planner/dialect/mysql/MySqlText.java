package io.crosswind.planner.dialect.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableName;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Quotes names and values, so that they stay text under every {@code sql_mode}. */
public final class MySqlText {
  /** The characters of a text, or the bytes of a binary string, that a source sorts completely. */
  public static final int MAX_SORTED_LENGTH = 1_000;

  /** As a LIMIT, it keeps the server from merging a derived table into its outer query. */
  static final String MAX_ROW_COUNT = "18446744073709551615";

  private static final Pattern PLAIN_TEXT = Pattern.compile("[ -~&&[^'\\\\]]*+");

  private MySqlText() {}

  public static String quoteIdentifier(String name) {
    return '`' + name.replace("`", "``") + '`';
  }

  public static String quoteTableName(TableName name) {
    return quoteIdentifier(name.schema()) + "." + quoteIdentifier(name.name());
  }

  public static String quoteLiteral(String text) {
    return PLAIN_TEXT.matcher(text).matches()
        ? "'" + text + "'"
        : "_utf8mb4 X'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'";
  }

  /** Returns the collation that compares code points and does not pad. */
  public static String getExactCollation(SqlDialect dialect) {
    return dialect == SqlDialect.MARIADB ? "utf8mb4_nopad_bin" : "utf8mb4_0900_bin";
  }

  /** Returns {@code sql} in the representation of {@code kind}, which has the same value. */
  static String formatCast(String sql, ValueKind kind, SqlDialect dialect) {
    return switch (kind) {
      case TEXT, UUID, OPAQUE ->
          "(CONVERT(%s USING utf8mb4) COLLATE %s)".formatted(sql, getExactCollation(dialect));
      case BOOLEAN, INTEGER -> "CAST(" + sql + " AS SIGNED)";
      case DECIMAL -> "(" + sql + " + CAST(0 AS DECIMAL))";
      case REAL, DOUBLE -> "CAST(" + sql + " AS DOUBLE)";
      case DATE -> "CAST(" + sql + " AS DATE)";
      case TIMESTAMP, TIMESTAMPTZ -> "CAST(" + sql + " AS DATETIME(6))";
      case BYTES -> "CAST(" + sql + " AS BINARY)";
      case INTERVAL -> "CAST(" + sql + " AS TIME(6))";
    };
  }
}
