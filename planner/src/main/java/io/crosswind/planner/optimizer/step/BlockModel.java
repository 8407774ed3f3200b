package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.cost.SelectivityEstimator;
import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The conjuncts of a block, classified once for the many estimates of a plan search. */
final class BlockModel {
  private static final double SUBQUERY_SELECTIVITY = 0.5;

  final List<Entry> entries = new ArrayList<>();

  final List<Query> subqueries = new ArrayList<>();
  final int aggregateCount;
  final boolean hasWindow;

  /** Of the conjuncts that are neither filters of one entry nor equalities. */
  double residualSelectivity = 1;

  private final Map<Integer, List<Equality>> equalitiesByIndex = new HashMap<>();
  private final Map<String, Integer> indexesByAlias = new HashMap<>();
  private final IdentityHashMap<Expression, Integer> indexesByExpression = new IdentityHashMap<>();

  /** {@code table} is null unless the entry is a table; then it accounts for the filters. */
  record Entry(
      FromEntry definition,
      @Nullable TableModel table,
      double selectivity,
      List<KeyFilter> keyFilters) {}

  /** An equality as one of its entries sees it. {@code otherIndex} is -1 for an outer entry. */
  record Equality(Expression operand, int otherIndex, Expression otherOperand) {}

  BlockModel(
      QueryContext context,
      Select select,
      BiFunction<FromEntry, List<Expression>, TableModel> tableModels) {
    List<Expression> conjuncts = new ArrayList<>(select.where());
    List<List<Expression>> filters = new ArrayList<>();
    for (FromEntry entry : select.from()) {
      indexesByAlias.put(entry.alias(), filters.size());
      filters.add(new ArrayList<>());
      conjuncts.addAll(entry.on());
    }
    conjuncts.forEach(conjunct -> classifyConjunct(conjunct, filters));
    for (FromEntry entry : select.from()) {
      List<Expression> own = filters.get(entries.size());
      List<KeyFilter> keyFilters =
          own.stream().filter(KeyFilter.class::isInstance).map(KeyFilter.class::cast).toList();
      own.removeAll(keyFilters);
      TableModel table = entry.relation() instanceof Table ? tableModels.apply(entry, own) : null;
      double selectivity =
          table != null
              ? table.selectivity
              : own.stream()
                  .mapToDouble(SelectivityEstimator::estimateDefaultSelectivity)
                  .reduce(1, (a, b) -> a * b);
      entries.add(new Entry(entry, table, selectivity, keyFilters));
    }
    Set<Expression> aggregates = new HashSet<>();
    Expressions.forEachChild(
        select,
        expression ->
            Expressions.visitShallow(
                expression,
                node -> {
                  if (node instanceof Sublink link) {
                    subqueries.add(link.query());
                  } else if (context.functions.isAggregate(node)) {
                    aggregates.add(node);
                  }
                }),
        _ -> {});
    aggregateCount = aggregates.size();
    hasWindow = !FunctionTraits.listWindows(select).isEmpty();
  }

  private void classifyConjunct(Expression conjunct, List<List<Expression>> filters) {
    if (Expressions.hasSublink(conjunct)) {
      residualSelectivity *= SUBQUERY_SELECTIVITY;
      return;
    }
    int index = findEntryIndex(conjunct);
    if (index >= 0) {
      filters.get(index).add(conjunct);
    } else if (conjunct instanceof Operator(var symbol, var left, var right)
        && symbol.equals("=")
        && Blocks.findOnlyAlias(left) != null
        && Blocks.findOnlyAlias(right) != null) {
      addEquality(left, right);
      addEquality(right, left);
    } else if (!Expressions.findFreeColumns(conjunct).isEmpty()) {
      residualSelectivity *=
          Math.max(0.1, SelectivityEstimator.estimateDefaultSelectivity(conjunct));
    }
  }

  private void addEquality(Expression operand, Expression otherOperand) {
    equalitiesByIndex
        .computeIfAbsent(findEntryIndex(operand), _ -> new ArrayList<>())
        .add(new Equality(operand, findEntryIndex(otherOperand), otherOperand));
  }

  List<Equality> listEqualities(int entryIndex) {
    return equalitiesByIndex.getOrDefault(entryIndex, List.of());
  }

  /** Returns the index of the one entry that {@code expression} reads, or -1. */
  int findEntryIndex(Expression expression) {
    if (expression instanceof Column column) {
      return indexesByAlias.getOrDefault(column.relation(), -1);
    }
    return indexesByExpression.computeIfAbsent(
        expression, _ -> indexesByAlias.getOrDefault(Blocks.findOnlyAlias(expression), -1));
  }
}
