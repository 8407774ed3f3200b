package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.error.QueryError;

/**
 * What the label of a statement's result column tells the gateway.
 *
 * @param origin the table and column of its values, or empty
 */
public record OutputColumn(ValueKind kind, String origin) {
  private static final String INVALID_DATE_STATE = "22008";

  /** A label that the dialect has not printed stands for text. */
  public static OutputColumn parseLabel(String label) {
    int colonIndex = label.indexOf(':');
    return colonIndex < 0
        ? new OutputColumn(ValueKind.OPAQUE, "")
        : new OutputColumn(
            ValueKind.valueOf(label.substring(0, colonIndex)), label.substring(colonIndex + 1));
  }

  public static QueryError createDateError(String origin) {
    return QueryError.of(
        INVALID_DATE_STATE,
        "column \"%s\" holds a zero date or another date that does not exist".formatted(origin));
  }

  /** The driver would interpret a time, so the server sends it as text. */
  static String formatTarget(Operand operand) {
    ValueKind kind = operand.kind();
    String sql = operand.stored() == null ? operand.sql() : operand.stored().sql();
    return (kind.isTemporal() || kind == ValueKind.INTERVAL ? "CONCAT(" + sql + ")" : sql)
        + " AS "
        + MySqlText.quoteIdentifier(kind + ":" + operand.origin());
  }
}
