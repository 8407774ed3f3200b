package io.crosswind.planner.cost;

import io.crosswind.planner.cost.ConstantFolder.Value;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.And;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Not;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Or;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the fraction of rows that predicates keep, from most common values and histograms.
 * Columns are assumed to be independent; the work model learns their correlation.
 */
public final class SelectivityEstimator {
  private static final double DEFAULT_EQUALITY = 0.01;
  private static final double DEFAULT_INEQUALITY = 1 / 3.0;
  private static final double DEFAULT_MATCH = 0.05;
  private static final double DEFAULT_NULL = 0.05;
  private static final double DEFAULT_PREDICATE = 0.5;
  private static final int DEFAULT_ARRAY_LENGTH = 10;

  /** The tightest bounds on one column, as the fractions of rows below each. */
  private record Range(double lowerFraction, double upperFraction) {
    Range intersect(Range other) {
      return new Range(
          Math.max(lowerFraction, other.lowerFraction),
          Math.min(upperFraction, other.upperFraction));
    }
  }

  private record ColumnRange(ColumnDistribution distribution, Range range) {}

  private final @Nullable SourceTable table;

  private SelectivityEstimator(@Nullable SourceTable table) {
    this.table = table;
  }

  /** Returns at least half a row's fraction, because statistics are a sample and can be stale. */
  public static double estimateSelectivity(List<Expression> conjuncts, SourceTable table) {
    return Math.clamp(
        new SelectivityEstimator(table).estimateConjunction(conjuncts),
        0.5 / Math.max(1, table.rowCount()),
        1);
  }

  /** Returns the selectivity of a predicate over rows that have no statistics. */
  public static double estimateDefaultSelectivity(Expression predicate) {
    return new SelectivityEstimator(null).estimatePredicate(predicate);
  }

  /** Returns the number of distinct non-null values of {@code expression} over the whole table. */
  public static double estimateDistinctCount(Expression expression, SourceTable table) {
    return Math.clamp(
        DistinctCounts.countExpressionValues(expression, table), 1, Math.max(1, table.rowCount()));
  }

  private double estimateConjunction(List<Expression> conjuncts) {
    Map<ColumnDistribution, Range> ranges = new LinkedHashMap<>();
    double selectivity = 1;
    for (Expression conjunct : conjuncts) {
      ColumnRange bound = conjunct instanceof Operator operator ? findRange(operator) : null;
      if (bound != null) {
        ranges.merge(bound.distribution(), bound.range(), Range::intersect);
      } else {
        selectivity *= estimatePredicate(conjunct);
      }
    }
    for (Map.Entry<ColumnDistribution, Range> entry : ranges.entrySet()) {
      // Rows added since the last ANALYZE lie beyond the histogram, so no range counts as empty.
      selectivity *=
          Math.max(
              entry.getValue().upperFraction() - entry.getValue().lowerFraction(),
              Math.min(1e-3, entry.getKey().estimateEqual(null)));
    }
    return selectivity;
  }

  private double estimatePredicate(Expression predicate) {
    double selectivity =
        switch (predicate) {
          case And and -> estimateConjunction(and.operands());
          case Or or -> estimateDisjunction(or.operands());
          case Not not -> 1 - estimatePredicate(not.operand());
          case NullTest test -> {
            ColumnDistribution column = findDistribution(test.operand());
            double nullFraction = column == null ? DEFAULT_NULL : column.getNullFraction();
            yield test.isNull() ? nullFraction : 1 - nullFraction;
          }
          case Operator operator when findRange(operator) != null ->
              estimateConjunction(List.of(operator));
          case Operator operator ->
              findDistribution(operator.left()) == null
                      && findDistribution(operator.right()) != null
                  ? estimateComparison(
                      operator.symbol(),
                      operator.right(),
                      ConstantFolder.foldConstant(operator.left()))
                  : estimateComparison(
                      operator.symbol(),
                      operator.left(),
                      ConstantFolder.foldConstant(operator.right()));
          case ArrayComparison comparison -> estimateArrayComparison(comparison);
          case Column _ -> {
            ColumnDistribution column = findDistribution(predicate);
            yield column == null
                ? DEFAULT_PREDICATE
                : column.estimateEqual(Value.ofText(ValueScale.TEXT, "t"));
          }
          case Constant constant -> constant.equals(Constant.TRUE) ? 1 : 0;
          case KeyFilter _ -> 1;
          default -> DEFAULT_PREDICATE;
        };
    return Math.clamp(selectivity, 0, 1);
  }

  private double estimateDisjunction(List<Expression> operands) {
    double rejectedFraction = 1;
    for (Expression operand : operands) {
      rejectedFraction *= 1 - estimatePredicate(operand);
    }
    return 1 - rejectedFraction;
  }

  private double estimateComparison(String symbol, Expression operand, @Nullable Value value) {
    ColumnDistribution column = findDistribution(operand);
    double nonNullFraction = column == null ? 1 : 1 - column.getNullFraction();
    return switch (symbol) {
      case "=" -> estimateEquality(operand, value);
      case "<>" -> nonNullFraction - estimateEquality(operand, value);
      case "~~", "~~*" -> {
        if (value == null) {
          yield DEFAULT_MATCH;
        }
        var pattern = new LikePattern(value.text(), symbol.endsWith("*"));
        yield column == null
            ? pattern.guessSelectivity()
            : column.estimateMatching(pattern, pattern.guessSelectivity());
      }
      case "!~~", "!~~*" ->
          nonNullFraction - estimateComparison(symbol.substring(1), operand, value);
      case "<", "<=", ">", ">=" -> DEFAULT_INEQUALITY;
      case "!~", "!~*" -> 1 - DEFAULT_MATCH;
      default -> DEFAULT_MATCH;
    };
  }

  private double estimateEquality(Expression operand, @Nullable Value value) {
    ColumnDistribution column = findDistribution(operand);
    if (table == null) {
      return DEFAULT_EQUALITY;
    }
    if (column == null || (operand instanceof Cast cast && cast.type().equals("date"))) {
      return 1 / estimateDistinctCount(operand, table);
    }
    boolean isBoolean = value != null && Set.of("true", "false").contains(value.text());
    return Math.max(
        column.estimateEqual(value),
        value != null && isBoolean
            ? column.estimateEqual(Value.ofText(ValueScale.TEXT, value.text().substring(0, 1)))
            : 0);
  }

  private double estimateArrayComparison(ArrayComparison comparison) {
    List<@Nullable Value> elements = ConstantFolder.foldArray(comparison.array());
    if (elements == null) {
      elements = Collections.<@Nullable Value>nCopies(DEFAULT_ARRAY_LENGTH, null);
    }
    // Equalities with different constants are disjoint, so their fractions add up.
    double sum = 0;
    for (Value element : elements) {
      double selectivity = estimateComparison(comparison.symbol(), comparison.left(), element);
      sum += comparison.isAny() ? selectivity : 1 - selectivity;
    }
    return comparison.isAny() ? sum : Math.max(DEFAULT_EQUALITY, 1 - sum);
  }

  /** Returns the range that a comparison of a column with a constant selects, or null. */
  private @Nullable ColumnRange findRange(Operator operator) {
    if (!Set.of("<", "<=", ">", ">=").contains(operator.symbol())) {
      return null;
    }
    boolean isColumnLeft = findDistribution(operator.left()) != null;
    ColumnDistribution column = findDistribution(isColumnLeft ? operator.left() : operator.right());
    Value value = ConstantFolder.foldConstant(isColumnLeft ? operator.right() : operator.left());
    if (column == null || value == null || value.scale() != column.getScale()) {
      return null;
    }
    boolean isInclusive = operator.symbol().endsWith("=");
    return new ColumnRange(
        column,
        operator.symbol().startsWith("<") == isColumnLeft
            ? new Range(0, column.estimateBelow(value, isInclusive))
            : new Range(column.estimateBelow(value, !isInclusive), 1 - column.getNullFraction()));
  }

  private @Nullable ColumnDistribution findDistribution(Expression expression) {
    return switch (expression) {
      case Column column when table != null ->
          ColumnDistribution.findDistribution(table, column.name());
      case Cast cast -> findDistribution(cast.operand());
      default -> null;
    };
  }
}
