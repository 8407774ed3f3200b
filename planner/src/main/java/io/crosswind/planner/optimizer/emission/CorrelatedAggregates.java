package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.context.ByteEquality;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites {@code (SELECT avg(i.x) FROM input i WHERE i.k = o.k)} in a node step to a lookup of
 * {@code o.k} in a map of all groups, which PostgreSQL builds once. It would otherwise aggregate a
 * key's rows again for each outer row, which is quadratic if there are few keys.
 *
 * <p>The result is the same: the keys are equal exactly if their texts are, an exact number
 * survives its text, a missing key yields the aggregate of no rows, and no aggregate of a column
 * can fail.
 */
final class CorrelatedAggregates {
  private static final Set<String> KEY_TYPES =
      Set.of("smallint", "integer", "bigint", "text", "character varying", "character", "uuid");
  private static final Set<String> NUMBER_AGGREGATES = Set.of("sum", "avg", "min", "max");

  /** With fewer rows for each key, an index on the input is as fast. */
  private static final double MIN_ROWS_PER_KEY = 30;

  /** Far below the size limit of {@code jsonb}, even if the estimate is wrong. */
  private static final double MAX_KEY_COUNT = 10_000;

  private final QueryContext context;
  private final Step step;

  /** {@code (SELECT target FROM entry WHERE innerKey = outerKey)}, as one group. */
  private record Correlation(
      Expression target, FromEntry entry, Expression innerKey, Expression outerKey) {}

  CorrelatedAggregates(QueryContext context, Step step) {
    this.context = context;
    this.step = step;
  }

  /** {@code body} is the step's, or the residual of its {@link OperatorPipeline}. */
  Query replaceWithLookups(Query body) {
    // A residual has renamed outer columns, whose types are known only in the step's own body.
    Set<String> aliases = new HashSet<>();
    Expressions.visit(
        step.getFragment().body(),
        node ->
            findCorrelation(node)
                .filter(this::canReplace)
                .ifPresent(correlation -> aliases.add(correlation.entry().alias())),
        _ -> {});
    if (aliases.isEmpty() || !context.isEnabled(Rewrite.SUBQUERY_FLATTENING)) {
      return body;
    }
    return Trees.rewrite(
        body,
        node ->
            findCorrelation(node)
                .filter(correlation -> aliases.contains(correlation.entry().alias()))
                .map(this::replaceAggregates)
                .orElse(node));
  }

  private static Optional<Correlation> findCorrelation(Expression node) {
    if (!(node instanceof Sublink link)
        || link.kind() != SublinkKind.SCALAR
        || !(link.query() instanceof Select block)
        || block.from().size() != 1
        || !block.equals(
            createAggregate(block.targets(), block.from(), block.where(), List.of()))) {
      return Optional.empty();
    }
    List<Expression> conjuncts =
        block.where().stream().filter(conjunct -> !(conjunct instanceof KeyFilter)).toList();
    if (conjuncts.size() != 1
        || !(conjuncts.getFirst() instanceof Operator(var symbol, var left, var right))
        || !symbol.equals("=")) {
      return Optional.empty();
    }
    FromEntry entry = block.from().getFirst();
    boolean isLeftInner = Expressions.findFreeAliases(left).contains(entry.alias());
    return Optional.of(
        new Correlation(
            block.targets().getFirst(),
            entry,
            isLeftInner ? left : right,
            isLeftInner ? right : left));
  }

  private boolean canReplace(Correlation correlation) {
    FromEntry entry = correlation.entry();
    return ByteEquality.removeLosslessCast(context.types, correlation.innerKey())
            instanceof Column innerKey
        && ByteEquality.removeLosslessCast(context.types, correlation.outerKey())
            instanceof Column outerKey
        && !outerKey.relation().equals(entry.alias())
        && hasFewKeys(entry, innerKey)
        && hasTextEquality(innerKey, outerKey)
        && !Expressions.hasSublink(correlation.target())
        && !Expressions.contains(
            correlation.target(),
            node -> context.functions.isAggregate(node) && !isSupported((Call) node, entry));
  }

  private Expression replaceAggregates(Correlation correlation) {
    Expression target =
        Trees.rewrite(
            correlation.target(),
            node ->
                context.functions.isAggregate(node)
                    ? createLookup((Call) node, correlation)
                    : node);
    return createScalarSublink(Select.of(List.of(target), List.of(), List.of()));
  }

  private boolean hasFewKeys(FromEntry entry, Column key) {
    Step input = JoinLowering.findInput(step, entry);
    int index = entry.listColumns().indexOf(key);
    if (input == null || index < 0) {
      return false;
    }
    double keyCount = input.rows().columns().get(index).distinctCount();
    return context.isRandom()
        || keyCount <= Math.min(MAX_KEY_COUNT, input.rows().rowCount() / MIN_ROWS_PER_KEY);
  }

  private boolean hasTextEquality(Column innerKey, Column outerKey) {
    var innerType = context.types.getType(innerKey);
    return KEY_TYPES.contains(Types.getBaseName(innerType))
        && ByteEquality.hasByteEquality(context.types, innerType, context.types.getType(outerKey));
  }

  private boolean isSupported(Call call, FromEntry entry) {
    if (call.equals(Call.of("count", Template.STAR))) {
      return true;
    }
    return call.arguments().size() == 1
        && call.arguments().getFirst() instanceof Column column
        && column.relation().equals(entry.alias())
        && call.equals(Call.of(call.name(), column))
        && (call.name().equals("count")
            || (NUMBER_AGGREGATES.contains(call.name())
                && Types.isExactNumber(context.types.getType(column))));
  }

  private Expression createLookup(Call call, Correlation correlation) {
    FromEntry entry = correlation.entry();
    Expression innerKey = correlation.innerKey();
    Select groups =
        createAggregate(
            List.of(new Cast(innerKey, "text"), new Cast(call, "text")),
            List.of(entry),
            List.of(new NullTest(innerKey, /* isNull= */ false)),
            List.of(innerKey));
    FromEntry pairs =
        FromEntry.of(entry.alias(), new FromEntry.Derived(groups), List.of("key", "value"));
    Select map =
        createAggregate(
            List.of(Call.of("jsonb_object_agg", pairs.listColumns().toArray(Expression[]::new))),
            List.of(pairs),
            List.of(),
            List.of());
    Expression text =
        new Operator("->>", createScalarSublink(map), new Cast(correlation.outerKey(), "text"));
    return new Cast(
        call.name().equals("count") ? Call.of("COALESCE", text, new Constant("0", "text")) : text,
        context.types.getType(call).name());
  }

  private static Expression createScalarSublink(Query query) {
    return new Sublink(SublinkKind.SCALAR, "", List.of(), query);
  }

  private static Select createAggregate(
      List<Expression> targets,
      List<FromEntry> from,
      List<Expression> where,
      List<Expression> keys) {
    return Select.of(targets, from, where).withGrouping(Query.Grouping.of(keys));
  }
}
