package io.crosswind.testbed.differential;

import java.util.List;
import java.util.stream.Stream;

/**
 * What an expression may refer to.
 *
 * @param subqueryDepth how many more levels of subqueries it may contain
 */
record Scope(List<Variable> columns, List<Variable> outerColumns, int subqueryDepth) {
  /** {@code isKey} is false for a column that is known to have few distinct values. */
  record Variable(String sql, ValueKind kind, boolean isKey) {}

  /** Returns the scope of an aggregate's argument or a grouping key. */
  Scope restrictToOwnColumns() {
    return new Scope(columns, List.of(), 0);
  }

  /** Returns the scope that a subquery starts with. */
  Scope enterSubquery(boolean isCorrelated) {
    List<Variable> visible = Stream.concat(columns.stream(), outerColumns.stream()).toList();
    return new Scope(List.of(), isCorrelated ? visible : List.of(), subqueryDepth - 1);
  }

  Scope withColumns(List<Variable> newColumns) {
    return new Scope(newColumns, outerColumns, subqueryDepth);
  }
}
