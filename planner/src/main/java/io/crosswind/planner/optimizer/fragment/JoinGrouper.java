package io.crosswind.planner.optimizer.fragment;

import io.crosswind.planner.cost.SelectivityEstimator;
import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.rewrite.BlockSimplifier;
import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.optimizer.rewrite.JoinGroup;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Forms the groups of one block's entries that sources can join and filter. */
final class JoinGrouper {
  /** A join that multiplies the rows of its larger table by more than this stays at a node. */
  private static final double MAX_JOIN_FANOUT = 20;

  private final QueryContext context;
  private final Colocation colocation;
  private final Select select;
  private final List<JoinGroup> groups = new ArrayList<>();

  /** The groups of a block, and the block without the conjuncts that they evaluate. */
  record Result(List<JoinGroup> groups, Select residual) {}

  JoinGrouper(QueryContext context, Colocation colocation, Select select) {
    this.context = context;
    this.colocation = colocation;
    this.select = select;
  }

  /** {@code isMaterializable} accepts the entries that a node may compute as a fragment. */
  Result formGroups(Predicate<FromEntry> isMaterializable) {
    for (FromEntry entry : select.from()) {
      createGroup(entry, isMaterializable).ifPresent(groups::add);
    }
    if (select.hasFullJoin()) {
      return new Result(groups, select);
    }
    if (context.isEnabled(Rewrite.JOIN_PUSHDOWN)) {
      boolean hasMerged = true;
      while (hasMerged) {
        hasMerged = mergeOnePair();
      }
      select.from().forEach(this::mergeLateralEntry);
    }
    List<Expression> where = moveConjuncts(select.where(), JoinGroup::isInner);
    if (context.isEnabled(Rewrite.FILTER_PROPAGATION)) {
      List<Expression> filters = groups.stream().flatMap(group -> group.where.stream()).toList();
      where = new ImpliedEqualities(context.types, filters).removeFrom(where);
    }
    List<FromEntry> from = new ArrayList<>();
    for (FromEntry entry : select.from()) {
      JoinGroup group = findGroup(entry.alias());
      if (group == null || group.getAlias().equals(entry.alias())) {
        from.add(
            entry.withJoin(
                entry.joinType(), moveConjuncts(entry.on(), each -> each.equals(group))));
      }
    }
    return new Result(groups, select.withFrom(from).withWhere(where));
  }

  private Optional<JoinGroup> createGroup(FromEntry entry, Predicate<FromEntry> isMaterializable) {
    if (entry.relation() instanceof Table table) {
      JoinGroup group = new JoinGroup(entry, context.listSources(entry.alias(), table.name()));
      if (group.sources.size() > 1) {
        group.partitionedTable = table.name();
        group.partitionKeys.addAll(colocation.listPartitionKeys(entry.alias(), table.name()));
      }
      return Optional.of(group);
    }
    if (entry.relation() instanceof Derived(var query) && hasTransportableColumns(entry)) {
      Optional<String> source = colocation.findSingleSource(query);
      if (source.isPresent()) {
        return Optional.of(new JoinGroup(entry, List.of(source.get())));
      }
    }
    return isMaterializable.test(entry) && hasTransportableColumns(entry)
        ? Optional.of(new JoinGroup(entry, List.of()))
        : Optional.empty();
  }

  private boolean hasTransportableColumns(FromEntry entry) {
    return entry.listColumns().stream()
        .map(context.types::getType)
        .allMatch(Types::isTransportable);
  }

  private @Nullable JoinGroup findGroup(String alias) {
    return groups.stream().filter(group -> group.aliases.contains(alias)).findFirst().orElse(null);
  }

  private boolean mergeOnePair() {
    for (JoinGroup first : groups) {
      for (JoinGroup second : groups.subList(groups.indexOf(first) + 1, groups.size())) {
        if (!first.sources.isEmpty() && canMerge(first, second)) {
          if (second.isInner()) {
            Set<String> sources = new HashSet<>(second.sources);
            first.sources = first.sources.stream().filter(sources::contains).toList();
            first.partitionKeys.addAll(second.partitionKeys);
          }
          addMembers(first, second.members);
          groups.remove(second);
          return true;
        }
      }
    }
    return false;
  }

  private void addMembers(JoinGroup group, List<FromEntry> entries) {
    group.members.addAll(entries);
    group.members.sort(Comparator.comparingInt(select.from()::indexOf));
    entries.forEach(entry -> group.aliases.add(entry.alias()));
  }

  private boolean canMerge(JoinGroup first, JoinGroup second) {
    boolean isSameSource = first.sources.size() == 1 && first.sources.equals(second.sources);
    if (!isSameSource
        && !colocation.hasSameLayout(first.partitionedTable, second.partitionedTable)) {
      return false;
    }
    List<Expression> conjuncts = second.isInner() ? select.where() : second.members.getFirst().on();
    if (second.isInner() ? !first.isInner() : !canAbsorbOuterJoin(first, second, conjuncts)) {
      return false;
    }
    List<Expression> equalities =
        conjuncts.stream()
            .filter(conjunct ->
                conjunct instanceof Operator(var symbol, var left, var right)
                    && symbol.equals("=")
                    && ((first.coversColumns(left) && second.coversColumns(right))
                        || (first.coversColumns(right) && second.coversColumns(left)))
                    && colocation.canEvaluate(first, conjunct))
            .toList();
    return !equalities.isEmpty()
        && (isSameSource
            || (Colocation.hasEquality(equalities, first.partitionKeys, second.partitionKeys)
                && !Collections.disjoint(first.sources, new HashSet<>(second.sources))))
        && (groups.size() == 2 || estimateFanout(equalities) <= MAX_JOIN_FANOUT);
  }

  /**
   * {@code (A LEFT JOIN B) LEFT JOIN C} is {@code A LEFT JOIN (B LEFT JOIN C)} if the condition of
   * C rejects the NULLs of B.
   */
  private boolean canAbsorbOuterJoin(JoinGroup first, JoinGroup second, List<Expression> on) {
    for (Expression conjunct : on) {
      boolean isInsideGroups =
          Expressions.findFreeAliases(conjunct).stream()
              .allMatch(alias -> first.aliases.contains(alias) || second.aliases.contains(alias));
      if (!(conjunct instanceof KeyFilter)
          && !(isInsideGroups && colocation.canEvaluate(first, conjunct))) {
        return false;
      }
      if (conjunct instanceof KeyFilter && !colocation.canEvaluate(first, conjunct)) {
        return false;
      }
    }
    return second.members.size() == 1
        && (first.isInner()
            || on.stream().anyMatch(each -> BlockSimplifier.rejectsNulls(each, first.aliases)));
  }

  /** Returns the fewest rows that one side of the join has for each value of its keys. */
  private double estimateFanout(List<Expression> equalities) {
    Map<String, Double> rowsPerKey = new HashMap<>();
    for (Expression equality : equalities) {
      for (Expression side : List.of(((Operator) equality).left(), ((Operator) equality).right())) {
        String alias = Blocks.findOnlyAlias(side);
        FromEntry entry =
            select.from().stream()
                .filter(each -> each.alias().equals(alias))
                .findFirst()
                .orElse(null);
        if (entry == null || !(entry.relation() instanceof Table table)) {
          return 1;
        }
        SourceTable partition =
            context.getPartition(
                table.name(), context.listSources(entry.alias(), table.name()).getFirst());
        double distinctCount =
            Math.max(1, SelectivityEstimator.estimateDistinctCount(side, partition));
        rowsPerKey.put(
            entry.alias(),
            rowsPerKey.getOrDefault(entry.alias(), partition.rowCount()) / distinctCount);
      }
    }
    return Collections.min(rowsPerKey.values());
  }

  /** A LATERAL subquery joins the inner group that has all the rows which it reads. */
  private void mergeLateralEntry(FromEntry entry) {
    if (findGroup(entry.alias()) != null || !(entry.relation() instanceof Derived(var query))) {
      return;
    }
    Set<String> used = new HashSet<>();
    Expressions.findFreeColumns(query).forEach(column -> used.add(column.relation()));
    entry.on().forEach(conjunct -> used.addAll(Expressions.findFreeAliases(conjunct)));
    used.remove(entry.alias());
    for (JoinGroup group : groups) {
      if (group.isInner()
          && !group.sources.isEmpty()
          && !used.isEmpty()
          && group.aliases.containsAll(used)
          && colocation.canEvaluate(group, query)
          && entry.on().stream().allMatch(conjunct -> colocation.canEvaluate(group, conjunct))
          && hasTransportableColumns(entry)) {
        addMembers(group, List.of(entry));
      }
    }
  }

  /**
   * Moves conjuncts to the groups that cover them, and returns the mandatory ones that are left.
   */
  private List<Expression> moveConjuncts(
      List<Expression> conjuncts, Predicate<JoinGroup> isEligible) {
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Set<String> aliases = Expressions.findFreeAliases(conjunct);
      JoinGroup group = aliases.isEmpty() ? null : findGroup(aliases.iterator().next());
      if (group != null
          && context.isEnabled(Rewrite.FILTER_PUSHDOWN)
          && isEligible.test(group)
          && group.aliases.containsAll(aliases)
          && !isGuardedByAny(conjunct, remaining)
          && (group.sources.isEmpty()
              ? canEvaluateAtNode(conjunct)
              : colocation.canEvaluate(group, conjunct))) {
        group.where.add(conjunct);
      } else if (!(conjunct instanceof KeyFilter)) {
        remaining.add(conjunct);
      }
    }
    return remaining;
  }

  /** Returns whether {@code conjunct} can fail and one of {@code earlier} filters its table. */
  private boolean isGuardedByAny(Expression conjunct, List<Expression> earlier) {
    Set<String> aliases = Expressions.findFreeAliases(conjunct);
    return FunctionTraits.containsGuardedOperation(conjunct, context.types)
        && earlier.stream()
            .anyMatch(each ->
                !Expressions.hasSublink(each) && Expressions.findFreeAliases(each).equals(aliases));
  }

  private boolean canEvaluateAtNode(Expression conjunct) {
    return !(conjunct instanceof KeyFilter)
        && !Expressions.hasSublink(conjunct)
        && !context.functions.isVolatile(conjunct);
  }
}
