package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Operation.AggregateFunction;
import io.crosswind.planner.plan.Scalar;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Splits a block's aggregates into partial ones that Java computes exactly and final ones that
 * PostgreSQL computes.
 *
 * <p>Java groups by the text of every other column that the block reads. Rows with equal text are
 * interchangeable for any type, and PostgreSQL groups the result again by the real keys.
 */
final class AggregateLowering {
  /** A Java aggregate. {@code argument} is null for {@code COUNT_ROWS}. */
  record Partial(AggregateFunction function, @Nullable Column argument) {}

  private final QueryContext context;
  private final String alias;
  final Map<Partial, Column> partialColumns = new LinkedHashMap<>();

  /** The columns that stand for arithmetic in the arguments of aggregates. */
  final Map<Scalar, Column> computedColumns = new LinkedHashMap<>();

  private final ScalarLowering scalars;
  private boolean isValid = true;

  /** The partial aggregates become columns of the entry {@code alias}. */
  AggregateLowering(QueryContext context, String alias, ScalarLowering scalars) {
    this.scalars = scalars;
    this.context = context;
    this.alias = alias;
  }

  /** Returns the block over the partial aggregates, if each of its aggregates can be split. */
  Optional<Select> splitAggregates(Select block) {
    if (block.grouping() == null
        || Expressions.listOutputExpressions(block).stream().anyMatch(Expressions::hasSublink)) {
      return Optional.empty();
    }
    Select residual = Trees.mapOutputExpressions(block, this::rewriteOutput);
    return isValid ? Optional.of(residual) : Optional.empty();
  }

  /**
   * Returns the bounds that HAVING sets on partial aggregates. They apply only if each group of
   * {@code residual} is one group of the Java aggregate, whose output has {@code groupColumns}
   * first.
   */
  List<Operation.Bound> listBounds(Select residual, List<Expression> groupColumns) {
    Query.Grouping grouping = Objects.requireNonNull(residual.grouping());
    if (grouping.hasSets()
        || groupColumns.isEmpty()
        || !grouping.keys().containsAll(groupColumns)
        || !groupColumns.stream()
            .map(context.types::getType)
            .allMatch(context.types::isByteComparable)) {
      return List.of();
    }
    List<Column> outputs = List.copyOf(partialColumns.values());
    List<Operation.Bound> bounds = new ArrayList<>();
    for (Expression conjunct : grouping.having()) {
      if (conjunct instanceof Operator(var symbol, var left, var right)
          && findPartialColumn(left).filter(outputs::contains).isPresent()) {
        int index = groupColumns.size() + outputs.indexOf(findPartialColumn(left).orElseThrow());
        ScalarLowering.findDecimal(right)
            .ifPresent(decimal -> {
              if (Set.of(">", ">=", "=").contains(symbol)) {
                bounds.add(new Operation.Bound(index, true, decimal));
              }
              if (Set.of("<", "<=", "=").contains(symbol)) {
                bounds.add(new Operation.Bound(index, false, decimal));
              }
            });
      }
    }
    return bounds;
  }

  /** Returns the column whose value {@code expression} has for a group of one row, unless NULL. */
  private static Optional<Column> findPartialColumn(Expression expression) {
    if (expression instanceof Cast(var operand, var type) && type.equals("numeric")) {
      return findPartialColumn(operand);
    }
    // Only sums of integers and counts are cast to bigint directly.
    Expression value =
        expression instanceof Cast(Call call, var type)
                && type.equals("bigint")
                && !call.name().matches("min|max")
            ? call
            : expression;
    if (value instanceof Call call
        && call.name().equals("COALESCE")
        && call.arguments().getFirst() instanceof Call sum
        && sum.name().equals("sum")) {
      value = sum;
    }
    return value instanceof Call call
            && call.name().matches("sum|min|max")
            && call.arguments().getFirst() instanceof Column column
        ? Optional.of(column)
        : Optional.empty();
  }

  ValueType getType(Partial partial) {
    return switch (partial.function()) {
      case COUNT_ROWS, COUNT -> ValueType.of("bigint");
      case SUM -> ValueType.of("numeric");
      case MIN, MAX -> context.types.getType(Objects.requireNonNull(partial.argument()));
    };
  }

  private Expression rewriteOutput(Expression expression) {
    return expression instanceof Call call && context.functions.isAggregate(call)
        ? rewriteAggregate(call)
        : Trees.mapOperands(expression, this::rewriteOutput);
  }

  private Expression rewriteAggregate(Call call) {
    boolean isExtreme = call.name().equals("min") || call.name().equals("max");
    boolean isPlain =
        call.arguments().size() == 1
            && call.equals(Call.of(call.name(), call.arguments().getFirst()));
    if (isPlain
        && call.name().equals("count")
        && call.arguments().getFirst().equals(Template.STAR)) {
      return combineCounts(new Partial(AggregateFunction.COUNT_ROWS, null));
    }
    if (isPlain && call.arguments().getFirst() instanceof Column column) {
      if (call.name().equals("count")) {
        return combineCounts(new Partial(AggregateFunction.COUNT, column));
      }
      if (Types.isExactNumber(context.types.getType(column))) {
        if (call.name().equals("sum") || call.name().equals("avg")) {
          return combineSums(call, column);
        } else if (isExtreme) {
          return combinePartials(
              call.name(),
              new Partial(
                  call.name().equals("min") ? AggregateFunction.MIN : AggregateFunction.MAX,
                  column));
        }
      }
    }
    if (isPlain && (call.name().equals("sum") || call.name().equals("avg"))) {
      Column argument =
          scalars
              .lowerNumber(call.arguments().getFirst())
              .map(this::getComputedColumn)
              .orElse(null);
      if (argument != null) {
        return combineSums(call, argument);
      }
    }
    // An aggregate that ignores duplicates stays as it is, and its columns become group columns.
    isValid &= call.isDistinct() || isExtreme;
    return call;
  }

  private Column getComputedColumn(Scalar scalar) {
    return computedColumns.computeIfAbsent(
        scalar, _ -> new Column(alias, "computed_" + computedColumns.size()));
  }

  /** {@code call} is a sum or an average. */
  private Expression combineSums(Call call, Column argument) {
    Expression sum = combinePartials("sum", new Partial(AggregateFunction.SUM, argument));
    return call.name().equals("sum")
        ? new Cast(sum, context.types.getType(call).name())
        : new Operator(
            "/", sum, combinePartials("sum", new Partial(AggregateFunction.COUNT, argument)));
  }

  private Expression combineCounts(Partial partial) {
    return new Cast(
        Call.of("COALESCE", combinePartials("sum", partial), Constant.ofInteger(0)), "bigint");
  }

  private Expression combinePartials(String function, Partial partial) {
    return Call.of(
        function,
        partialColumns.computeIfAbsent(
            partial, _ -> new Column(alias, "partial_" + partialColumns.size())));
  }
}
