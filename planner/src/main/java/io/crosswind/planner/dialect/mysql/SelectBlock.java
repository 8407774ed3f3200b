package io.crosswind.planner.dialect.mysql;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** The clauses of one SELECT under construction, without its select list. */
final class SelectBlock {
  record OrderKey(Operand operand, boolean isDescending, boolean areNullsFirst) {}

  final Map<Variable, Operand> columns = new HashMap<>();
  final List<String> fromItems = new ArrayList<>();
  final List<String> conditions = new ArrayList<>();

  /** Conditions that are true or raise an error. They follow those that remove rows. */
  final Set<String> guards = new LinkedHashSet<>();

  List<OrderKey> order = List.of();
  String limit = "";

  /** The server compares only a prefix of a long value when it sorts or groups. */
  static String getSortableSql(Operand operand) {
    checkState(operand.isShort(), "%s is too long for a MySQL source to sort", operand.sql());
    return operand.getOrderSql();
  }

  Operand getColumn(Variable variable) {
    return requireNonNull(columns.get(variable), () -> "no operator supplies " + variable);
  }

  /** Returns a column to compute with. A row then fails if that holds an invalid date. */
  Operand readColumn(Variable variable) {
    Operand operand = getColumn(variable);
    Operand.Stored stored = operand.stored();
    if (stored != null && stored.domain().isTemporal()) {
      guards.add(
          StatementTemplate.formatGuard(
              "YEAR(%1$s) * MONTH(%1$s) * DAY(%1$s) = 0 OR (DAY(%1$s) > 28 AND DAY(%1$s) > DAY(LAST_DAY(%1$s)))"
                  .formatted(stored.sql()),
              OutputColumn.createDateError(operand.origin()),
              false));
    }
    return operand;
  }

  List<String> listConjuncts() {
    return Stream.concat(conditions.stream(), guards.stream()).toList();
  }

  String formatFrom() {
    return fromItems.size() == 1
        ? fromItems.getFirst()
        : "(" + String.join(" CROSS JOIN ", fromItems) + ")";
  }

  /** {@code groupBy} is a whole clause, or empty. */
  String formatSelect(List<String> targets, String groupBy) {
    var sql =
        new StringBuilder("SELECT ").append(targets.isEmpty() ? "1" : String.join(", ", targets));
    sql.append(" FROM ").append(formatFrom());
    if (!listConjuncts().isEmpty()) {
      sql.append(" WHERE ").append(String.join(" AND ", listConjuncts()));
    }
    return sql.append(groupBy).append(formatOrderBy()).append(limit).toString();
  }

  /** Returns the whole clause after a space, or the empty string. */
  String formatOrderBy() {
    var sql = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
    for (OrderKey key : order) {
      // MySQL sorts NULL below every value.
      if (!key.operand().isNotNull() && key.areNullsFirst() == key.isDescending()) {
        sql.add(
            ComparisonPrinter.printNullTest(key.operand()) + (key.areNullsFirst() ? " DESC" : ""));
      }
      sql.add(getSortableSql(key.operand()) + (key.isDescending() ? " DESC" : ""));
    }
    return sql.toString();
  }
}
