package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.SortKey;
import io.crosswind.planner.sql.Expression.Window;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.JoinType;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Limit;
import io.crosswind.planner.sql.Query.Select;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Limits the rows of a join group to those that can be among the first rows of its block.
 *
 * <p>Each row of the group yields at least one row of the block, because the other entries are
 * left-joined and no filter is left. So the block's first N rows come from each source's first N.
 * The same holds within each partition for DISTINCT ON, for a filtered rank, and for a correlated
 * block, whose partitions are the values of the columns that it compares with outer ones.
 */
public final class TopNPushdown {
  private static final Set<String> RANK_FUNCTIONS = Set.of("row_number", "rank", "dense_rank");

  private final QueryContext context;
  private final Shippability shippability;
  private final JoinGroup group;
  private final Select block;

  public TopNPushdown(
      QueryContext context, Shippability shippability, JoinGroup group, Select block) {
    this.context = context;
    this.shippability = shippability;
    this.group = group;
    this.block = block;
  }

  /** Records the limit that {@code conjunct} puts on a rank that the derived table outputs. */
  static void recordRankLimit(
      QueryContext context, FromEntry entry, Query query, Expression conjunct) {
    if (query instanceof Select select
        && conjunct instanceof Operator(var symbol, Column column, var bound)
        && Set.of("<", "<=", "=").contains(symbol)
        && column.relation().equals(entry.alias())
        && select.targets().get(entry.listColumns().indexOf(column)) instanceof Call call
        && RANK_FUNCTIONS.contains(call.name())) {
      for (String alias : Blocks.listAliases(select)) {
        Blocks.readCount(bound)
            .ifPresent(count -> context.rankLimits.merge(Map.entry(alias, call), count, Math::min));
      }
    }
  }

  /** Returns the function that limits the group's query, if the rewrite applies. */
  public Optional<UnaryOperator<Select>> createLimiter() {
    if (!context.isEnabled(Rewrite.TOP_N_PUSHDOWN)
        || !group.isDistributed()
        || !group.isInner()
        || block.grouping() != null
        || block.from().stream()
            .anyMatch(entry ->
                !entry.alias().equals(group.getAlias()) && entry.joinType() != JoinType.LEFT)
        || context.functions.hasSetReturningOutput(block)) {
      return Optional.empty();
    }
    Set<Call> windowCalls = FunctionTraits.listWindowCalls(block);
    if (!windowCalls.isEmpty()) {
      return windowCalls.size() == 1
          ? limitByRank(windowCalls.iterator().next())
          : Optional.empty();
    }
    if (!canSortBy(block.orderBy())) {
      return Optional.empty();
    }
    List<Expression> distinctOn = block.distinctOn();
    if (distinctOn == null) {
      return limitByCount();
    }
    return !distinctOn.isEmpty()
            && block.where().isEmpty()
            && distinctOn.stream().allMatch(this::canSortBy)
        ? Optional.of(body -> body.withDistinctOn(distinctOn).withOrder(block.orderBy(), null))
        : Optional.empty();
  }

  private boolean canSortBy(List<SortKey> keys) {
    return keys.stream().map(SortKey::expression).allMatch(this::canSortBy);
  }

  private boolean canSortBy(Expression key) {
    return group.coversColumns(key)
        && !Expressions.hasSublink(key)
        && shippability.isShippable(key, group.sources);
  }

  private Optional<UnaryOperator<Select>> limitByRank(Call rank) {
    Long rowCount = context.rankLimits.get(Map.entry(group.getAlias(), rank));
    Window window = Objects.requireNonNull(rank.window());
    return rowCount != null
            && block.where().isEmpty()
            && block.limit() == null
            && block.distinctOn() == null
            && canSortBy(window.orderBy())
            && window.partitionBy().stream().allMatch(this::canSortBy)
            && window.frame() == null
        ? Optional.of(body -> filterByRank(body, rank, rowCount))
        : Optional.empty();
  }

  private Optional<UnaryOperator<Select>> limitByCount() {
    Limit limit = block.limit();
    if (limit == null) {
      return Optional.empty();
    }
    OptionalLong leadingRowCount = Blocks.countLeadingRows(limit);
    if (leadingRowCount.isEmpty()) {
      return Optional.empty();
    }
    long rowCount = leadingRowCount.getAsLong();
    if (block.where().isEmpty()) {
      return Optional.of(body ->
          body.withOrder(block.orderBy(), new Limit(createCount(rowCount), null, limit.hasTies())));
    }
    return findCorrelatedColumns()
        .map(columns ->
            Call.of(limit.hasTies() ? "rank" : "row_number")
                .withWindow(new Window(columns, block.orderBy(), null)))
        .map(rank -> body -> filterByRank(body, rank, rowCount));
  }

  private static Constant createCount(long rowCount) {
    return new Constant(Long.toString(rowCount), "bigint");
  }

  /** Returns the group's columns in WHERE, if all its conjuncts equate one with outer columns. */
  private Optional<List<Expression>> findCorrelatedColumns() {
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

  private Select filterByRank(Select body, Call rank, long rowCount) {
    Select ranked =
        context.wrapQuery(body.withTargets(Expressions.concat(body.targets(), List.of(rank))));
    List<Expression> columns = ranked.targets();
    return ranked
        .withTargets(columns.subList(0, columns.size() - 1))
        .withWhere(List.of(new Operator("<=", columns.getLast(), createCount(rowCount))));
  }
}
