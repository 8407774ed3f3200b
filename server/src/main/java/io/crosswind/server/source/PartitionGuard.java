package io.crosswind.server.source;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.TableName;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The SQL that holds a partition to its declared values and to its table's columns. */
public final class PartitionGuard {
  /** PostgreSQL proves nothing from a longer list. */
  private static final int MAX_LIST_LENGTH = 100;

  private static final String VALUE_MARKER = "crosswind guard ";
  private static final String COLUMN_MARKER = "crosswind column ";
  private static final Pattern FAILURE_PATTERN =
      Pattern.compile("(%s|%s)((?:\\p{XDigit}{2})++);".formatted(VALUE_MARKER, COLUMN_MARKER));

  private PartitionGuard() {}

  /**
   * Returns a condition that is false, never NULL, unless {@code expression} is in {@code values}.
   */
  public static String formatCondition(String expression, List<String> values) {
    return Lists.partition(values, MAX_LIST_LENGTH).stream()
        .map(part ->
            part.stream()
                .map(SqlText::quoteLiteral)
                .collect(joining(", ", expression + " IN (", ")")))
        .collect(joining(" OR ", expression + " IS NOT NULL AND (", ")"));
  }

  /**
   * Like {@link #formatCondition}, but also applies the type's own equality, such as that of {@code
   * citext}, which only an array comparison finds without a search path.
   */
  public static String formatRowCondition(String expression, List<String> values) {
    return values.stream()
        .map(value -> "ARRAY[COALESCE(%s, %s)]".formatted(SqlText.quoteLiteral(value), expression))
        .collect(
            joining(
                ", ",
                "%s OR ARRAY[COALESCE(%s, NULL)] IN ("
                    .formatted(formatCondition(expression, values), expression),
                ")"));
  }

  /** Returns the statement that gives the proof. */
  public static String formatConstraint(TableName table, String expression, List<String> values) {
    return "ALTER TABLE %s ADD CHECK (%s);"
        .formatted(SqlText.quoteTableName(table), formatCondition(expression, values));
  }

  /** Returns a {@link TableMapping#guard}. */
  public static TableMapping.Guard createGuard(
      String logicalTable, String column, String expression, List<String> values) {
    String message =
        "table \"%s\" has a row whose \"%s\" is not among the partition's declared values"
            .formatted(logicalTable, column);
    String sql =
        TableMapping.Guard.formatSql(
            formatRowCondition(expression, values),
            formatFailure(VALUE_MARKER, message, expression));
    return new TableMapping.Guard(sql, column, values, message);
  }

  /**
   * Returns an expression of the type of {@code typedNull} that raises {@code message} for each row
   * of {@code table}. The source evaluates it only where a statement needs the value.
   */
  public static String formatLostColumn(String message, SourceTable table, String typedNull) {
    String operand =
        table.columns().stream()
            .map(column -> SqlText.quoteIdentifier(column.name()))
            .findFirst()
            .orElse("1");
    return "(CASE WHEN %s THEN %s END)"
        .formatted(formatFailure(COLUMN_MARKER, message, operand), typedNull);
  }

  /**
   * Plain SQL raises an error only through an invalid cast. It depends on {@code operand} so that
   * planning does not evaluate it, but omits that value, which the user may not be allowed to see.
   */
  private static String formatFailure(String marker, String message, String operand) {
    return "pg_catalog.concat('%s%s;', pg_catalog.num_nulls(%s))::pg_catalog.bool"
        .formatted(
            marker, HexFormat.of().formatHex(message.getBytes(StandardCharsets.UTF_8)), operand);
  }

  /** Returns the error of {@link #formatFailure} that {@code error} stands for, or else itself. */
  static QueryError translateError(QueryError error) {
    Matcher failure = FAILURE_PATTERN.matcher(error.message());
    if (!error.sqlState().equals("22P02") || !failure.find()) {
      return error;
    }
    String message = new String(HexFormat.of().parseHex(failure.group(2)), StandardCharsets.UTF_8);
    return failure.group(1).equals(COLUMN_MARKER)
        ? QueryError.of(SqlState.UNDEFINED_COLUMN, message)
        : TableMapping.Guard.createError(message);
  }
}
