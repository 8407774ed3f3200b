package io.crosswind.planner.cost;

import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.And;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Not;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Or;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Estimates numbers of distinct values. */
public final class DistinctCounts {
  private static final double DEFAULT_DISTINCT_COUNT = 200;
  private static final Map<String, Double> DAYS_BY_UNIT =
      Map.of(
          "hour", 1 / 24.0, "day", 1.0, "week", 7.0, "month", 30.4, "quarter", 91.3, "year", 365.0);
  private static final Map<String, Double> VALUE_COUNTS_BY_FIELD =
      Map.of(
          "hour", 24.0, "dow", 7.0, "isodow", 7.0, "day", 31.0, "week", 53.0, "month", 12.0,
          "quarter", 4.0);

  private DistinctCounts() {}

  /** Returns how many of {@code distinctCount} values remain in a random fraction of the rows. */
  public static double countRemainingValues(
      double distinctCount, double rowCount, double selectivity) {
    return distinctCount
        * (1 - Math.pow(1 - Math.min(1, selectivity), Math.max(1, rowCount / distinctCount)));
  }

  static double countExpressionValues(Expression expression, SourceTable table) {
    return switch (expression) {
      case Column column -> countColumnValues(column.name(), table);
      case Constant _ -> 1;
      case Cast(Expression operand, String type) ->
          type.equals("date")
              ? countPeriods("day", operand, table)
              : countExpressionValues(operand, table);
      case Call call when isTimeFunction(call) -> countTimeValues(call, table);
      case And _, Or _, Not _, NullTest _, ArrayComparison _ -> 2;
      default -> {
        double product = 1;
        for (Column column : Expressions.findFreeColumns(expression)) {
          product *= countColumnValues(column.name(), table);
        }
        // An unknown function usually merges values, as substr and CASE do.
        yield expression instanceof Operator ? product : Math.min(product, DEFAULT_DISTINCT_COUNT);
      }
    };
  }

  private static boolean isTimeFunction(Call call) {
    return Set.of("date_trunc", "date_part", "EXTRACT").contains(call.name())
        && !call.arguments().isEmpty();
  }

  private static double countTimeValues(Call call, SourceTable table) {
    Expression first = call.arguments().getFirst();
    String text =
        switch (first) {
          case Constant(String constant, _) when constant != null -> constant;
          case Template template -> template.texts().getFirst();
          default -> "";
        };
    String unit = text.toLowerCase(Locale.ROOT).replace("from", "").strip();
    Expression time =
        call.arguments().getLast() instanceof Template template && !template.operands().isEmpty()
            ? template.operands().getLast()
            : call.arguments().getLast();
    double periodCount = countPeriods(unit, time, table);
    return call.name().equals("date_trunc")
        ? periodCount
        : Math.min(periodCount, VALUE_COUNTS_BY_FIELD.getOrDefault(unit, periodCount));
  }

  private static double countPeriods(String unit, Expression time, SourceTable table) {
    if (time instanceof Cast cast) {
      return countPeriods(unit, cast.operand(), table);
    }
    double valueCount = countExpressionValues(time, table);
    ColumnDistribution distribution =
        time instanceof Column column
            ? ColumnDistribution.findDistribution(table, column.name())
            : null;
    Double unitDays = DAYS_BY_UNIT.get(unit);
    if (distribution == null || unitDays == null || Double.isNaN(distribution.computeSpan())) {
      return Math.min(valueCount, DEFAULT_DISTINCT_COUNT);
    }
    return Math.min(
        valueCount, 1 + distribution.computeSpan() / ValueScale.SECONDS_PER_DAY / unitDays);
  }

  private static double countColumnValues(String columnName, SourceTable table) {
    List<String> columns = List.of(columnName);
    if (table.primaryKey().equals(columns)
        || table.indexes().contains(new SourceTable.Index(columns, true))) {
      return table.rowCount();
    }
    ColumnStatistics statistics = table.columnStatistics().get(columnName);
    return statistics == null ? DEFAULT_DISTINCT_COUNT : statistics.distinctCount();
  }
}
