package io.crosswind.planner.optimizer;

import io.crosswind.planner.plan.Operation.AggregateFunction;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
  private boolean isValid = true;

  /** The partial aggregates become columns of the entry {@code alias}. */
  AggregateLowering(QueryContext context, String alias) {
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
        Partial sum = new Partial(AggregateFunction.SUM, column);
        if (call.name().equals("sum")) {
          return new Cast(combinePartials("sum", sum), context.types.getType(call).name());
        } else if (call.name().equals("avg")) {
          return new Operator(
              "/",
              combinePartials("sum", sum),
              combinePartials("sum", new Partial(AggregateFunction.COUNT, column)));
        } else if (isExtreme) {
          return combinePartials(
              call.name(),
              new Partial(
                  call.name().equals("min") ? AggregateFunction.MIN : AggregateFunction.MAX,
                  column));
        }
      }
    }
    // An aggregate that ignores duplicates stays as it is, and its columns become group columns.
    isValid &= call.isDistinct() || isExtreme;
    return call;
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
