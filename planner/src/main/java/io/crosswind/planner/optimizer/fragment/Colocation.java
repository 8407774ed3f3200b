package io.crosswind.planner.optimizer.fragment;

import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.optimizer.rewrite.JoinGroup;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.CommonTableReference;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.FunctionScan;
import io.crosswind.planner.sql.FromEntry.SystemTable;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which queries and joins sources can evaluate on their own rows. */
public final class Colocation {
  private final QueryContext context;
  private final Shippability shippability;
  private final IdentityHashMap<Query, Optional<String>> singleSources = new IdentityHashMap<>();
  private final Map<TableName, Map<String, Set<String>>> layouts = new HashMap<>();

  public Colocation(QueryContext context, Shippability shippability) {
    this.context = context;
    this.shippability = shippability;
  }

  /** Returns the one source that can compute all rows of the uncorrelated {@code query}. */
  Optional<String> findSingleSource(Query query) {
    if (!context.isEnabled(Rewrite.SUBTREE_PUSHDOWN)) {
      return Optional.empty();
    }
    return singleSources.computeIfAbsent(
        query,
        _ ->
            Expressions.listEntries(query).stream()
                .filter(entry -> entry.relation() instanceof Table)
                .findFirst()
                .map(entry ->
                    context
                        .listSources(entry.alias(), ((Table) entry.relation()).name())
                        .getFirst())
                .filter(source ->
                    readsOnlySource(query, source)
                        && Blocks.isClosed(query)
                        && shippability.isShippable(query, List.of(source))));
  }

  private boolean readsOnlySource(Query query, String source) {
    return Expressions.listEntries(query).stream()
        .allMatch(entry ->
            switch (entry.relation()) {
              case Table table ->
                  context.listSources(entry.alias(), table.name()).equals(List.of(source));
              case SystemTable _, FragmentReference _ -> false;
              case FunctionScan scan -> scan.columnTypes().stream().noneMatch(Types::isUserDefined);
              case Derived _, CommonTableReference _ -> true;
            });
  }

  /**
   * Returns whether the sources of {@code group} can evaluate {@code expression} for their rows.
   */
  boolean canEvaluate(JoinGroup group, Expression expression) {
    if (!shippability.isShippable(expression, group.sources)) {
      return false;
    }
    return !Expressions.containsShallow(
        expression, node -> node instanceof Sublink link && !canEvaluate(group, link.query()));
  }

  /**
   * Returns whether all rows that {@code subquery} reads for a row of the group are at its source.
   */
  boolean canEvaluate(JoinGroup group, Query subquery) {
    if (!context.isEnabled(Rewrite.SUBTREE_PUSHDOWN)
        || Blocks.hasFreeCommonTable(subquery, Set.of())
        || !shippability.isShippable(subquery, group.sources)) {
      return false;
    }
    return group.sources.size() == 1
        ? readsOnlySource(subquery, group.sources.getFirst())
        : isCorrelatedByPartition(group, subquery);
  }

  private boolean isCorrelatedByPartition(JoinGroup group, Query subquery) {
    if (!(subquery instanceof Select select)
        || Expressions.listEntries(select).size() != select.from().size()) {
      return false;
    }
    Set<Expression> keys = new HashSet<>(group.partitionKeys);
    for (FromEntry entry : select.from()) {
      if (!(entry.relation() instanceof Table table)
          || !entry.isInner()
          || !hasSameLayout(group.partitionedTable, table.name())) {
        return false;
      }
      Set<Expression> entryKeys = listPartitionKeys(entry.alias(), table.name());
      if (!hasEquality(select.where(), keys, entryKeys)) {
        return false;
      }
      keys.addAll(entryKeys);
    }
    return true;
  }

  static boolean hasEquality(
      List<Expression> conjuncts, Set<Expression> first, Set<Expression> second) {
    return conjuncts.stream()
        .anyMatch(conjunct ->
            conjunct instanceof Operator(var symbol, var left, var right)
                && symbol.equals("=")
                && ((first.contains(left) && second.contains(right))
                    || (first.contains(right) && second.contains(left))));
  }

  /** Returns the forms of the partition column if every value is declared for just one source. */
  Set<Expression> listPartitionKeys(String alias, TableName name) {
    String columnName = context.getTable(name).partitionColumn();
    if (columnName == null || getLayout(name).isEmpty()) {
      return Set.of();
    }
    Column column = new Column(alias, columnName);
    ValueType type = context.types.getType(column);
    if (!context.types.isByteComparable(type)) {
      return Set.of();
    }
    return Types.getBaseName(type).equals("character varying")
        ? Set.of(column, new Cast(column, "text"))
        : Set.of(column);
  }

  boolean hasSameLayout(@Nullable TableName first, @Nullable TableName second) {
    return first != null
        && second != null
        && !getLayout(first).isEmpty()
        && getLayout(first).equals(getLayout(second));
  }

  /** Returns the declared values by source; empty unless they assign each value to one source. */
  private Map<String, Set<String>> getLayout(TableName name) {
    return layouts.computeIfAbsent(
        name,
        _ -> {
          Map<String, Set<String>> layout = new HashMap<>();
          Set<String> seenValues = new HashSet<>();
          for (Partition partition : context.getTable(name).partitions()) {
            if (partition.values().isEmpty()
                || !partition.values().stream().allMatch(seenValues::add)) {
              return Map.of();
            }
            layout.put(partition.table().source(), Set.copyOf(partition.values()));
          }
          return layout;
        });
  }
}
