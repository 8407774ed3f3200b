package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Window;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Grouping;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.SetOperation;
import io.crosswind.planner.sql.Query.Values;
import io.crosswind.planner.sql.Query.With;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Moves a filter on the output of a query into that query. */
final class PredicateSinker {
  private final QueryContext context;

  PredicateSinker(QueryContext context) {
    this.context = context;
  }

  /**
   * Returns {@code query} with only the rows that pass {@code predicate}, or empty if the filter
   * must stay above it.
   *
   * @param columns the names that {@code predicate} has for the outputs of {@code query}
   */
  Optional<Query> sinkPredicate(Query query, List<Expression> columns, Expression predicate) {
    return switch (query) {
      case Select select -> sinkIntoBlock(select, columns, predicate);
      case With with ->
          sinkPredicate(with.body(), columns, predicate)
              .map(body -> new With(with.isRecursive(), with.tables(), body));
      case SetOperation(var operator, var branches)
          when operator.equals("UNION ALL") || treatsEqualValuesAlike(predicate) -> {
        List<Query> filtered = new ArrayList<>();
        for (Query branch : branches) {
          sinkPredicate(branch, columns, predicate)
              .or(() -> sinkPredicate(context.wrapQuery(branch), columns, predicate))
              .ifPresent(filtered::add);
        }
        yield filtered.size() == branches.size()
            ? Optional.of(new SetOperation(operator, filtered))
            : Optional.empty();
      }
      case SetOperation _, Values _ -> Optional.empty();
    };
  }

  private Optional<Query> sinkIntoBlock(
      Select select, List<Expression> columns, Expression predicate) {
    if (select.limit() != null
        || context.functions.hasSetReturningOutput(select)
        || context.functions.isVolatile(select)) {
      return Optional.empty();
    }
    Map<Column, Expression> definitions = new HashMap<>();
    List<Expression> targets = new ArrayList<>();
    for (Column column : Expressions.findFreeColumns(predicate)) {
      Expression target = select.targets().get(columns.indexOf(column));
      ValueType outerType = context.types.getType(column);
      ValueType innerType = context.types.getType(target);
      if (Expressions.hasSublink(target)
          || Blocks.hasExplicitCollation(target)
          || outerType.equals(Types.UNKNOWN)
          || !Objects.equals(outerType.collation(), innerType.collation())) {
        return Optional.empty();
      }
      boolean hasSameType = Types.getBaseName(outerType).equals(Types.getBaseName(innerType));
      targets.add(target);
      definitions.put(column, hasSameType ? target : new Cast(target, outerType.name()));
    }
    List<Window> windows = FunctionTraits.listWindows(select);
    List<Expression> distinctOn = select.distinctOn();
    Grouping grouping = select.grouping();
    boolean comparesRows = distinctOn != null || !windows.isEmpty();
    if ((comparesRows && !treatsEqualValuesAlike(predicate))
        || (distinctOn != null && !distinctOn.isEmpty() && !distinctOn.containsAll(targets))
        || !windows.stream().allMatch(window -> window.partitionBy().containsAll(targets))) {
      return Optional.empty();
    }
    List<Expression> added = List.of(Expressions.substitute(predicate, definitions));
    if (predicate instanceof KeyFilter
        && FunctionTraits.containsGuardedOperation(added.getFirst(), context.types)) {
      return Optional.empty();
    }
    if (grouping == null
        || (!grouping.hasSets()
            && grouping.keys().containsAll(targets)
            && treatsEqualValuesAlike(predicate))) {
      return Optional.of(select.withWhere(Expressions.concat(select.where(), added)));
    }
    return predicate instanceof KeyFilter || grouping.hasSets()
        ? Optional.empty()
        : Optional.of(
            select.withGrouping(grouping.withHaving(Expressions.concat(grouping.having(), added))));
  }

  /** Returns whether {@code predicate} cannot tell apart equal values, such as 1.0 and 1.00. */
  private boolean treatsEqualValuesAlike(Expression predicate) {
    return FilterPropagator.findFilteredOperand(predicate) instanceof Column
        || Expressions.findFreeColumns(predicate).stream()
            .allMatch(column -> context.types.isByteComparable(context.types.getType(column)));
  }
}
