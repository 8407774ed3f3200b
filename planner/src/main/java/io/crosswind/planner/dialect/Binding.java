package io.crosswind.planner.dialect;

/**
 * The text that stands for a variable in the SELECT that currently supplies it.
 *
 * @param comparisonSql a text that compares and sorts like {@code sql}, and can use an index
 * @param depth the number of subqueries and lateral items around that SELECT
 */
record Binding(String sql, String comparisonSql, Kind kind, int depth) {
  enum Kind {
    /** A column of one of the SELECT's own FROM items. */
    COLUMN,
    /** An expression that PostgreSQL recognizes wherever it is repeated, as GROUP BY needs. */
    GROUPABLE,
    /** Any other expression that may be repeated. */
    EXPRESSION,
    /** An expression that may appear only in the select list, once. */
    SINGLE_USE
  }
}
