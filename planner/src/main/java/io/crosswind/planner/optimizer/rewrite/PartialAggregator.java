package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.Query.Grouping;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Aggregates one join group below the joins and the union above it.
 *
 * <p>The group's rows are grouped by everything that the rest of the block reads, so rows that are
 * merged would have joined the same rows and reached the same final group. Each aggregate of the
 * block is then either combined from partial aggregates, or indifferent to duplicates, or weighted
 * by the number of merged rows.
 */
public final class PartialAggregator {
  static final Call COUNT_ROWS = Call.of("count", Template.STAR);

  /** Removes the one row that an aggregate without keys makes of no rows. */
  public static final Expression HAS_ROWS = new Operator(">", COUNT_ROWS, Constant.ofInteger(0));

  private static final Set<String> SELF_COMBINING =
      Set.of("min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or");
  private static final Constant ZERO = Constant.ofInteger(0);

  private final QueryContext context;
  private final Shippability shippability;
  private final JoinGroup group;
  private final Select block;
  private final boolean aggregatesEveryRow;
  private final Set<Expression> keyExpressions = new LinkedHashSet<>();
  private final Set<Expression> partials = new LinkedHashSet<>();
  private boolean isValid = true;

  /**
   * The block over the partial aggregates.
   *
   * @param keyExpressions the expressions that the group must group by, besides the columns that
   *     {@code residual} still reads
   */
  public record Result(Select residual, Set<Expression> keyExpressions, Set<Expression> partials) {}

  public PartialAggregator(
      QueryContext context, Shippability shippability, JoinGroup group, Select block) {
    this.context = context;
    this.shippability = shippability;
    this.group = group;
    this.block = block;
    this.aggregatesEveryRow =
        block.from().size() == 1 && block.where().isEmpty() && !hasKeyCondition();
  }

  /** PostgreSQL applies a HAVING conjunct without aggregates before it aggregates the rows. */
  private boolean hasKeyCondition() {
    Grouping grouping = block.grouping();
    return grouping != null
        && grouping.having().stream()
            .anyMatch(conjunct -> !Expressions.contains(conjunct, context.functions::isAggregate));
  }

  /** Splits the aggregates, if each of them can be split exactly. */
  public Optional<Result> splitAggregates() {
    Grouping grouping = block.grouping();
    if (grouping == null) {
      return Optional.of(new Result(block, keyExpressions, partials));
    }
    if (!grouping.hasSets()) {
      grouping.keys().stream().filter(this::isPushableKey).forEach(keyExpressions::add);
    }
    Select residual = Trees.mapOutputExpressions(block, this::rewriteOutput);
    Grouping finalGrouping =
        Objects.requireNonNull(residual.grouping())
            .withKeys(
                Trees.mapList(
                    grouping.keys(), key -> keyExpressions.contains(key) ? expose(key) : key));
    return isValid
        ? Optional.of(new Result(residual.withGrouping(finalGrouping), keyExpressions, partials))
        : Optional.empty();
  }

  /**
   * Returns whether rows with equal values of {@code column} are interchangeable for {@code
   * residual}. Values such as 1.0 and 1.00 are, if it only compares them or groups by them.
   */
  public boolean canGroupBy(Expression column, Select residual) {
    ValueType type = context.types.getType(column);
    if (!shippability.isShippableKey(column, group.sources)) {
      return false;
    }
    if (context.types.isByteComparable(type)) {
      return true;
    }
    List<Expression> uses = new ArrayList<>();
    for (Expression conjunct : Blocks.listJoinConjuncts(residual)) {
      uses.addAll(
          conjunct instanceof Operator(var symbol, var left, var right)
                  && FunctionTraits.COMPARISONS.contains(symbol)
              ? List.of(left, right)
              : List.of(conjunct));
    }
    List<Expression> outputs = Expressions.listOutputExpressions(residual);
    uses.addAll(residual.grouping() == null ? outputs : residual.grouping().keys());
    return Types.isOrderedScalar(type.name())
        && context.types.isDeterministic(type)
        && residual.from().stream()
            .allMatch(entry ->
                entry.alias().equals(group.getAlias())
                    || entry.relation() instanceof FragmentReference)
        && uses.stream()
            .allMatch(use -> use.equals(column) || !Expressions.contains(use, column::equals))
        && outputs.stream()
            .noneMatch(output ->
                Expressions.contains(
                    output,
                    node ->
                        context.functions.isAggregate(node)
                            && Expressions.contains(node, column::equals)));
  }

  private boolean isPushableKey(Expression key) {
    return !(key instanceof Column)
        && isPushable(key)
        && (group.isInner() || FunctionTraits.isStrict(key, group.aliases))
        && !Blocks.hasExplicitCollation(key)
        && Types.isOrderedScalar(context.types.getType(key).name());
  }

  private boolean isPushable(Expression expression) {
    return group.aliases.containsAll(Expressions.findFreeAliases(expression))
        && !Expressions.hasSublink(expression)
        && (aggregatesEveryRow || FunctionTraits.isSafeToEvaluateEarly(expression, context.types))
        && shippability.isShippable(expression, group.sources);
  }

  private Expression rewriteOutput(Expression expression) {
    if (keyExpressions.contains(expression)) {
      return expose(expression);
    }
    if (expression instanceof Call call && context.functions.isAggregate(call)) {
      return rewriteAggregate(call);
    }
    return Trees.mapOperands(expression, this::rewriteOutput);
  }

  private Expression rewriteAggregate(Call call) {
    if (Expressions.hasSublink(call) || call.arguments().size() != 1 || !call.orderBy().isEmpty()) {
      isValid &= call.isDistinct() && !Expressions.hasSublink(call);
      return call;
    }
    if (call.isDistinct()) {
      return call;
    }
    Expression argument = call.arguments().getFirst();
    boolean isPushable =
        (argument.equals(Template.STAR)
                || isPushable(argument)
                || (call.name().equals("count")
                    && argument instanceof Column
                    && group.coversColumns(argument)))
            && (call.filter() == null || isPushable(call.filter()))
            && !Blocks.hasExplicitCollation(call)
            && (group.isInner() || FunctionTraits.isStrict(argument, group.aliases));
    if (SELF_COMBINING.contains(call.name())) {
      return isPushable && Types.isTransportable(context.types.getType(call))
          ? Call.of(call.name(), addPartial(call))
          : call;
    }
    return switch (call.name()) {
      case "count" -> new Cast(Call.of("COALESCE", combineCount(call, isPushable), ZERO), "bigint");
      case "sum" -> new Cast(combineSum(call, isPushable), context.types.getType(call).name());
      case "avg" -> combineAverage(call, isPushable);
      case "variance", "var_samp", "var_pop" -> combineVariance(call, isPushable);
      case "stddev", "stddev_samp", "stddev_pop" ->
          computeDeviation(combineVariance(call, isPushable));
      default -> {
        isValid = false;
        yield call;
      }
    };
  }

  private Expression combineCount(Call call, boolean isPushable) {
    Expression argument = call.arguments().getFirst();
    if (isPushable) {
      return Call.of("sum", addPartial(call));
    }
    // IS NOT NULL would test the fields of a composite value.
    Expression weight =
        argument.equals(Template.STAR)
            ? getWeight()
            : new Operator("*", Call.of("num_nonnulls", argument), getWeight());
    return replaceArgument(call.withName("sum"), weight);
  }

  private Expression combineSum(Call call, boolean isPushable) {
    Expression argument = call.arguments().getFirst();
    ValueType type = context.types.getType(argument);
    if (isPushable) {
      isValid &= Types.isOrderedScalar(type.name());
      return Call.of("sum", addPartial(call));
    }
    isValid &= Types.isExactNumber(type);
    return replaceArgument(
        call, new Operator("*", new Cast(argument, "numeric"), new Cast(getWeight(), "numeric")));
  }

  /** PostgreSQL's own final functions divide the same numeric or float sum by the count. */
  private Expression combineAverage(Call call, boolean isPushable) {
    Expression argument = call.arguments().getFirst();
    String type = context.types.getType(call).name();
    isValid &= type.equals("numeric") || type.equals("double precision");
    Call sum = call.withName("sum");
    if (!type.equals("numeric")) {
      sum = replaceArgument(sum, new Cast(argument, type));
    }
    return new Operator(
        "/",
        new Cast(combineSum(sum, isPushable), type),
        new Cast(combineCount(call.withName("count"), isPushable), type));
  }

  /**
   * Repeats the arithmetic of PostgreSQL's final function for exact types, with the same scales.
   */
  private Expression combineVariance(Call call, boolean isPushable) {
    isValid &= Types.isExactNumber(context.types.getType(call.arguments().getFirst()));
    Expression value = new Cast(call.arguments().getFirst(), "numeric");
    Expression count = combineCount(call.withName("count"), isPushable);
    Expression sum = combineSum(replaceArgument(call.withName("sum"), value), isPushable);
    Expression squareSum =
        combineSum(
            replaceArgument(call.withName("sum"), new Operator("*", value, value)), isPushable);
    Expression numerator =
        new Operator("-", new Operator("*", count, squareSum), new Operator("*", sum, sum));
    Expression freedom =
        call.name().endsWith("_pop") ? count : new Operator("-", count, Constant.ofInteger(1));
    return Template.format(
        "CASE WHEN ? = 0 THEN NULL WHEN ? = 0 THEN 0 ELSE ? / (? * ?) END",
        freedom,
        numerator,
        numerator,
        count,
        freedom);
  }

  /** The aggregate rounds to the variance's scale. The extra digits rule out double rounding. */
  private static Expression computeDeviation(Expression variance) {
    Expression scale = Call.of("COALESCE", Call.of("scale", variance), ZERO);
    Expression extendedScale =
        new Operator("*", Constant.ofInteger(3), Call.of("length", new Cast(variance, "text")));
    return Call.of("round", Call.of("sqrt", Call.of("round", variance, extendedScale)), scale);
  }

  private static Call replaceArgument(Call call, Expression argument) {
    return new Call(call.name(), List.of(argument), false, List.of(), false, call.filter(), null);
  }

  /** Returns how many rows of the join one row now stands for. */
  private Expression getWeight() {
    Expression count = addPartial(COUNT_ROWS);
    return group.isInner() ? count : Call.of("COALESCE", count, Constant.ofInteger(1));
  }

  private Expression addPartial(Call call) {
    partials.add(call);
    return expose(call);
  }

  private Expression expose(Expression expression) {
    return context.exposeExpression(group.getAlias(), expression);
  }
}
