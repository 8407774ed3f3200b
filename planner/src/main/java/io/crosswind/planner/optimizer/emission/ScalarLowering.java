package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.context.TypeResolver;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.plan.Scalar;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the expressions that Java can evaluate over the rows of an operator. */
final class ScalarLowering {
  private static final Pattern DECIMAL = Pattern.compile("-?\\d+(\\.\\d+)?");
  private static final Set<String> ARITHMETIC_SYMBOLS = Set.of("+", "-", "*");
  private static final Set<String> LOCAL_TIME_TYPES = Set.of("date", "timestamp without time zone");
  private static final Pattern PERIOD = Pattern.compile("(?i)(year|quarter|month)( FROM )?");

  private final TypeResolver types;
  private final List<Expression> columns;

  /** {@code columns} are those of the operator's rows, in order. */
  ScalarLowering(TypeResolver types, List<Expression> columns) {
    this.types = types;
    this.columns = columns;
  }

  /** Returns the value of a constant exact number. */
  static Optional<String> findDecimal(Expression expression) {
    if (expression instanceof Cast(var operand, var type) && type.equals("numeric")) {
      return findDecimal(operand);
    }
    return expression instanceof Constant(String text, var type)
            && text != null
            && (Types.isInteger(type) || type.equals("numeric"))
            && DECIMAL.matcher(text).matches()
        ? Optional.of(text)
        : Optional.empty();
  }

  /** Integer arithmetic stays in PostgreSQL, because it may raise an overflow error. */
  Optional<Scalar> lowerNumber(Expression expression) {
    return switch (expression) {
      case Column column
          when columns.contains(column) && Types.isExactNumber(types.getType(column)) ->
          Optional.of(new Scalar.Column(columns.indexOf(column)));
      case Cast(var operand, var type) when type.equals("numeric") -> lowerNumber(operand);
      case Operator(var symbol, var left, var right)
          when ARITHMETIC_SYMBOLS.contains(symbol) && isNumeric(left) && isNumeric(right) ->
          lowerNumber(left)
              .flatMap(first ->
                  lowerNumber(right).map(second -> new Scalar.Arithmetic(symbol, first, second)));
      default -> findDecimal(expression).map(Scalar.Decimal::new);
    };
  }

  /** Returns a coarser value for a column of which {@code block} reads only the month or year. */
  Optional<Scalar.PeriodStart> coarsenColumn(Expression column, Select block) {
    if (!LOCAL_TIME_TYPES.contains(Types.getBaseName(types.getType(column)))) {
      return Optional.empty();
    }
    List<Expression> uses = new ArrayList<>();
    List<String> periods = new ArrayList<>();
    Expressions.visit(
        block,
        node -> {
          if (node.equals(column)) {
            uses.add(node);
          }
          findPeriod(node, column).ifPresent(periods::add);
        },
        _ -> {});
    return periods.size() == uses.size()
        ? Optional.of(
            new Scalar.PeriodStart(
                columns.indexOf(column), !periods.stream().allMatch("year"::equalsIgnoreCase)))
        : Optional.empty();
  }

  private static Optional<String> findPeriod(Expression node, Expression column) {
    String unit = null;
    if (node instanceof Call call && call.name().equals("EXTRACT")) {
      if (call.arguments().getFirst() instanceof Template(var texts, var operands)
          && operands.equals(List.of(column))
          && texts.getLast().isEmpty()) {
        unit = texts.getFirst();
      }
    } else if (node instanceof Call call
        && Set.of("date_trunc", "date_part").contains(call.name())
        && call.arguments().size() == 2
        && call.arguments().getLast().equals(column)
        && call.arguments().getFirst() instanceof Constant constant) {
      unit = constant.text();
    }
    return Optional.ofNullable(unit)
        .map(PERIOD::matcher)
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1));
  }

  private boolean isNumeric(Expression expression) {
    return Types.getBaseName(types.getType(expression)).equals("numeric");
  }
}
