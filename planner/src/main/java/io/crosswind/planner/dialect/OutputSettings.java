package io.crosswind.planner.dialect;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;

/**
 * Lets a source's view convert values to text under the session's settings, although the rows of
 * the statement must leave the source under portable ones.
 */
final class OutputSettings {
  private OutputSettings() {}

  /**
   * Returns a statement that computes all rows of {@code sql} under {@code settings}. PostgreSQL
   * evaluates each of its two conditions once, before it reads the FROM item beside it.
   */
  static String wrapStatement(String sql, SessionSettings settings) {
    return """
    WITH computed AS MATERIALIZED (SELECT * FROM (SELECT * FROM (%s) s OFFSET 0) s \
    WHERE (SELECT pg_catalog.concat(%s)) IS NOT NULL) \
    SELECT * FROM computed \
    WHERE (SELECT pg_catalog.concat(pg_catalog.count(*), %s) FROM computed) IS NOT NULL\
    """
        .formatted(sql, formatAssignments(settings), formatAssignments(settings.toPortable()));
  }

  private static String formatAssignments(SessionSettings settings) {
    return "pg_catalog.set_config('DateStyle', %s, true), pg_catalog.set_config('extra_float_digits', '%d', true)"
        .formatted(SqlText.quoteLiteral(settings.dateStyle()), settings.extraFloatDigits());
  }
}
