package io.crosswind.planner.dialect;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The clauses of one SELECT under construction, without its select list. */
final class SelectBlock {
  final List<String> commonTables = new ArrayList<>();
  final List<String> fromItems = new ArrayList<>();
  final List<String> conditions = new ArrayList<>();
  final List<String> groupConditions = new ArrayList<>();
  final List<String> aggregateCalls = new ArrayList<>();

  /** Empty for aggregation without keys; null for none. */
  @Nullable String groupBy;

  List<String> distinctKeys = List.of();
  List<String> orderBy = List.of();
  String limit = "";
  boolean hasWindows;
  boolean returnsSets;
  boolean hasVolatileCondition;

  /** Returns whether a condition in WHERE or HAVING would filter exactly the block's output. */
  boolean acceptsFilter() {
    return !hasWindows && acceptsWindow();
  }

  /** Returns whether a window call would read exactly the block's output. */
  boolean acceptsWindow() {
    return !returnsSets && !removesRowsLate();
  }

  boolean removesRowsLate() {
    return !distinctKeys.isEmpty() || !limit.isEmpty();
  }

  /** Returns whether it has only FROM and WHERE. */
  boolean isPlain() {
    return groupBy == null && orderBy.isEmpty() && acceptsFilter();
  }

  /** Returns the FROM items as the operand of a JOIN. */
  String formatJoinOperand() {
    return fromItems.size() == 1
        ? fromItems.getFirst()
        : "(" + String.join(" CROSS JOIN ", fromItems) + ")";
  }

  String formatSelect(List<String> targets) {
    var sql = new StringBuilder();
    appendClause(sql, "WITH ", commonTables, ", ");
    sql.append(commonTables.isEmpty() ? "SELECT" : " SELECT");
    if (!distinctKeys.isEmpty()) {
      sql.append(" DISTINCT ON (").append(String.join(", ", distinctKeys)).append(')');
      sql.append(targets.isEmpty() ? " 1" : "");
    }
    appendClause(sql, " ", targets, ", ");
    appendClause(sql, " FROM ", fromItems, ", ");
    appendClause(sql, " WHERE ", conditions, " AND ");
    if (groupBy != null && !groupBy.isEmpty()) {
      sql.append(" GROUP BY ").append(groupBy);
    } else if (groupBy != null
        && groupConditions.isEmpty()
        && aggregateCalls.stream().noneMatch(targets::contains)) {
      sql.append(" HAVING true");
    }
    appendClause(sql, " HAVING ", groupConditions, " AND ");
    appendClause(sql, " ORDER BY ", orderBy, ", ");
    return sql.append(limit).toString();
  }

  private static void appendClause(
      StringBuilder sql, String keyword, List<String> elements, String separator) {
    for (int index = 0; index < elements.size(); index++) {
      sql.append(index == 0 ? keyword : separator).append(elements.get(index));
    }
  }
}
