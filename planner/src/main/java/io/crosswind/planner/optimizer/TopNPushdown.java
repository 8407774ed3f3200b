package io.crosswind.planner.optimizer;

import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.SortKey;
import io.crosswind.planner.sql.Expression.Window;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry.JoinType;
import io.crosswind.planner.sql.Query.Limit;
import io.crosswind.planner.sql.Query.Select;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Limits the rows of a join group to those that can be among the first rows of its block.
 *
 * <p>Each row of the group yields at least one row of the block, because the other entries are
 * left-joined and no filter is left. So the block's first N rows come from each source's first N. A
 * correlated block has that limit for each value of the columns that it compares with outer ones.
 */
final class TopNPushdown {
  private TopNPushdown() {}

  /** Returns the function that limits the group's query, if the rewrite applies. */
  static Optional<UnaryOperator<Select>> createLimiter(
      QueryContext context, Shippability shippability, JoinGroup group, Select block) {
    Limit limit = block.limit();
    if (limit == null
        || !context.isEnabled(Rewrite.TOP_N_PUSHDOWN)
        || group.sources.isEmpty()
        || !group.isInner()
        || block.from().stream()
            .anyMatch(entry ->
                !entry.alias().equals(group.getAlias()) && entry.joinType() != JoinType.LEFT)
        || !context.functions.isRowPreserving(block)
        || !block.orderBy().stream()
            .map(SortKey::expression)
            .allMatch(key ->
                group.coversColumns(key)
                    && !Expressions.hasSublink(key)
                    && shippability.isShippable(key, group.sources))) {
      return Optional.empty();
    }
    OptionalLong count = Blocks.readCount(limit.count());
    OptionalLong offset =
        limit.offset() == null ? OptionalLong.of(0) : Blocks.readCount(limit.offset());
    if (count.isEmpty() || offset.isEmpty()) {
      return Optional.empty();
    }
    Constant rowCount =
        new Constant(Long.toString(count.getAsLong() + offset.getAsLong()), "bigint");
    if (block.where().isEmpty()) {
      return Optional.of(
          body -> body.withOrder(block.orderBy(), new Limit(rowCount, null, limit.hasTies())));
    }
    return findCorrelatedColumns(context, shippability, group, block)
        .map(columns ->
            Call.of(limit.hasTies() ? "rank" : "row_number")
                .withWindow(new Window(columns, block.orderBy(), null)))
        .map(rank -> body -> filterByRank(context, body, rank, rowCount));
  }

  /** Returns the group's columns in WHERE, if all its conjuncts equate one with outer columns. */
  private static Optional<List<Expression>> findCorrelatedColumns(
      QueryContext context, Shippability shippability, JoinGroup group, Select block) {
    Set<String> ownAliases = Blocks.listAliases(block);
    ownAliases.addAll(group.aliases);
    Set<Expression> columns = new LinkedHashSet<>();
    for (Expression conjunct : block.where()) {
      if (!(conjunct instanceof Operator operator && operator.symbol().equals("="))
          || Expressions.hasSublink(conjunct)
          || context.functions.isVolatile(conjunct)) {
        return Optional.empty();
      }
      for (Column column : Expressions.findFreeColumns(conjunct)) {
        if (ownAliases.contains(column.relation())) {
          if (!group.coversColumns(column)
              || !context.types.isByteComparable(context.types.getType(column))
              || !shippability.isShippableKey(column, group.sources)) {
            return Optional.empty();
          }
          columns.add(column);
        }
      }
    }
    return Optional.of(List.copyOf(columns));
  }

  private static Select filterByRank(
      QueryContext context, Select body, Call rank, Constant rowCount) {
    Select ranked =
        context.wrapQuery(body.withTargets(Expressions.concat(body.targets(), List.of(rank))));
    List<Expression> columns = ranked.targets();
    return ranked
        .withTargets(columns.subList(0, columns.size() - 1))
        .withWhere(List.of(new Operator("<=", columns.getLast(), rowCount)));
  }
}
