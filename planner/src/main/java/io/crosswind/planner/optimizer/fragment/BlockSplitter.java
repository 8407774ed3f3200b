package io.crosswind.planner.optimizer.fragment;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.KeySource;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.optimizer.rewrite.JoinGroup;
import io.crosswind.planner.optimizer.rewrite.PartialAggregator;
import io.crosswind.planner.optimizer.rewrite.TopNPushdown;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Not;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.SystemTable;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query.Grouping;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces the join groups of one block with fragments, and moves the block's work into them. */
final class BlockSplitter {
  /** The largest groups of a block that may aggregate early or receive the other entries. */
  private static final int MAX_CANDIDATE_COUNT = 2;

  private final Decomposer decomposer;
  private final QueryContext context;
  private final Shippability shippability;
  private final boolean ignoresDuplicates;
  private Select block = Select.of(List.of(), List.of(), List.of());

  /**
   * How the block is split.
   *
   * @param group the group that aggregates early; null for none
   * @param receivesOthers whether the other entries are first shipped to its sources
   */
  private record Option(@Nullable JoinGroup group, boolean receivesOthers) {}

  BlockSplitter(Decomposer decomposer, boolean ignoresDuplicates) {
    this.decomposer = decomposer;
    this.context = decomposer.context;
    this.shippability = decomposer.shippability;
    this.ignoresDuplicates = ignoresDuplicates;
  }

  Select splitBlock(Select select) {
    JoinGrouper.Result result =
        new JoinGrouper(context, decomposer.colocation, select)
            .formGroups(decomposer::isMaterializable);
    List<JoinGroup> groups = result.groups();
    Select unsplit = result.residual();
    Set<String> groupAliases = groups.stream().map(JoinGroup::getAlias).collect(Collectors.toSet());
    block = Trees.mapChildren(unsplit, decomposer::splitSublinks, child -> child);
    block =
        block.withFrom(
            Trees.mapList(
                block.from(),
                each -> groupAliases.contains(each.alias()) ? each : decomposer.splitEntry(each)));
    if (groups.isEmpty()) {
      return block;
    }
    Option option =
        decomposer.chooseOption(groups.getFirst().getAlias(), listOptions(groups, unsplit));
    JoinGroup chosen = option.group();
    for (JoinGroup group : groups) {
      if (!group.equals(chosen)) {
        extractGroup(group);
      }
    }
    if (chosen != null) {
      if (option.receivesOthers()) {
        absorbOtherEntries(chosen);
      }
      if (!extractAggregatedGroup(chosen)) {
        extractGroup(chosen);
      }
    }
    return block;
  }

  private List<Option> listOptions(List<JoinGroup> groups, Select unsplit) {
    List<Option> options = new ArrayList<>();
    boolean canAggregate = canAggregateEarly();
    boolean hasFilter =
        block.where().stream()
            .anyMatch(
                each -> !(each instanceof Operator operator && operator.symbol().equals("=")));
    if (!block.hasFullJoin()
        && (canAggregate || hasFilter || block.limit() != null)
        && !context.functions.isVolatile(block)) {
      List<JoinGroup> candidates =
          groups.stream()
              .filter(JoinGroup::isDistributed)
              .sorted(Comparator.comparingDouble(this::countTableRows).reversed())
              .limit(context.isRandom() ? groups.size() : MAX_CANDIDATE_COUNT)
              .toList();
      for (JoinGroup group : candidates) {
        if (canAggregate) {
          options.add(new Option(group, false));
        }
        if (canReceiveOthers(group, groups, unsplit)) {
          options.add(new Option(group, true));
        }
      }
    }
    options.add(canAggregate ? options.size() : 0, new Option(null, false));
    return options;
  }

  private double countTableRows(JoinGroup group) {
    double rowCount = 0;
    for (FromEntry entry :
        Expressions.listEntries(Select.of(List.of(), group.members, List.of()))) {
      if (entry.relation() instanceof Table(var name, var _, var _)) {
        List<String> sources = context.listSources(entry.alias(), name);
        rowCount += context.getPartition(name, sources.getFirst()).rowCount() * sources.size();
      }
    }
    return rowCount;
  }

  private boolean canAggregateEarly() {
    boolean isDistinct =
        List.of().equals(block.distinctOn()) || (ignoresDuplicates && block.limit() == null);
    return context.isEnabled(Rewrite.PARTIAL_AGGREGATION)
        && (block.grouping() != null
            || (isDistinct && FunctionTraits.listWindows(block).isEmpty()));
  }

  /** A join distributes over the partitions of a group that it never extends with NULLs. */
  private boolean canReceiveOthers(JoinGroup group, List<JoinGroup> groups, Select unsplit) {
    if (!context.isEnabled(Rewrite.JOIN_SHIPPING)
        || group.isUnion()
        || !group.isInner()
        || groups.size() < block.from().size()) {
      return false;
    }
    List<Expression> original = Blocks.listJoinConjuncts(unsplit);
    Set<String> aliases = new HashSet<>();
    groups.forEach(each -> aliases.addAll(each.aliases));
    if (original.isEmpty()
        || !original.stream()
            .allMatch(conjunct ->
                aliases.containsAll(Expressions.findFreeAliases(conjunct))
                    && shippability.isShippable(conjunct, group.sources))) {
      return false;
    }
    Set<String> shippedAliases = new HashSet<>(aliases);
    shippedAliases.removeAll(group.aliases);
    return Blocks.listJoinConjuncts(block).stream()
            .allMatch(conjunct -> canShipSubqueries(conjunct, group))
        && listUsedColumns(shippedAliases).stream()
            .allMatch(column ->
                shippability.isShippableValue(context.types.getType(column), group.sources));
  }

  /** Arrays have no index, so a correlated subquery must be one that PostgreSQL runs as a join. */
  private boolean canShipSubqueries(Expression conjunct, JoinGroup group) {
    Expression positive = conjunct instanceof Not(var operand) ? operand : conjunct;
    return !Expressions.containsShallow(
        conjunct,
        node ->
            node instanceof Sublink link
                && !((Expressions.findFreeColumns(link.query()).isEmpty()
                        || (link.kind() == SublinkKind.EXISTS
                            && link.equals(positive)
                            && link.query() instanceof Select inner
                            && inner.grouping() == null
                            && inner.limit() == null))
                    && Expressions.listEntries(link.query()).stream()
                        .allMatch(entry ->
                            entry.relation() instanceof FragmentReference(var id)
                                && decomposer.getFragment(id).types().stream()
                                    .allMatch(type ->
                                        shippability.isShippableValue(type, group.sources)))));
  }

  private void absorbOtherEntries(JoinGroup group) {
    FromEntry own = null;
    for (FromEntry entry : block.from()) {
      if (entry.alias().equals(group.getAlias())) {
        own = entry;
      } else {
        group.members.add(entry);
        group.aliases.add(entry.alias());
      }
    }
    group.where.addAll(block.where());
    block = block.withFrom(List.of(Objects.requireNonNull(own))).withWhere(List.of());
  }

  /** Returns the columns of {@code aliases} that the block reads, not counting inside them. */
  private Set<Expression> listUsedColumns(Set<String> aliases) {
    Set<Expression> columns = new LinkedHashSet<>();
    Select outside =
        block.withFrom(
            Trees.mapList(
                block.from(),
                entry ->
                    aliases.contains(entry.alias())
                        ? entry.withRelation(new SystemTable(""), List.of())
                        : entry));
    Expressions.visit(
        outside,
        node -> {
          if (node instanceof Column column && aliases.contains(column.relation())) {
            columns.add(column);
          }
        },
        _ -> {});
    return columns;
  }

  private void extractGroup(JoinGroup group) {

    UnaryOperator<Select> limiter =
        new TopNPushdown(context, shippability, group, block)
            .createLimiter()
            .orElse(UnaryOperator.identity());
    Set<Expression> outputs = listUsedColumns(group.aliases);
    Map<Integer, Expression> keys = addKeyOutputs(group, outputs);
    replaceGroup(group, outputs, keys, targets -> limiter.apply(group.createBody(targets)));
  }

  private boolean extractAggregatedGroup(JoinGroup group) {
    if (!canAggregateEarly()) {
      return false;
    }
    if (extractCompleteAggregation(group)) {
      return true;
    }
    PartialAggregator aggregator = new PartialAggregator(context, shippability, group, block);
    PartialAggregator.Result result = aggregator.splitAggregates().orElse(null);
    if (result == null) {
      return false;
    }
    Select unaggregated = block;
    block = result.residual();
    Set<Expression> groupKeys = listUsedColumns(group.aliases);
    Stream.concat(result.keyExpressions().stream(), result.partials().stream())
        .forEach(each -> groupKeys.remove(context.exposeExpression(group.getAlias(), each)));
    if (!groupKeys.stream().allMatch(key -> aggregator.canGroupBy(key, result.residual()))) {
      block = unaggregated;
      return false;
    }
    Map<Integer, Expression> keys = addKeyOutputs(group, groupKeys);
    groupKeys.addAll(result.keyExpressions());
    Set<Expression> outputs = new LinkedHashSet<>(groupKeys);
    outputs.addAll(result.partials());
    Grouping grouping =
        Grouping.of(List.copyOf(groupKeys))
            .withHaving(groupKeys.isEmpty() ? List.of(PartialAggregator.HAS_ROWS) : List.of());
    replaceGroup(group, outputs, keys, targets -> group.createBody(targets).withGrouping(grouping));
    decomposer.markLastFragmentAsPartialAggregate();
    return true;
  }

  /** Groups at the sources alone if no group spans two of them. */
  private boolean extractCompleteAggregation(JoinGroup group) {
    Grouping grouping = block.grouping();
    List<Expression> outputExpressions = Expressions.listOutputExpressions(block);
    if (grouping == null
        || group.isUnion()
        || grouping.hasSets()
        || block.from().size() > 1
        || !block.where().isEmpty()
        || (group.sources.size() > 1 && Collections.disjoint(grouping.keys(), group.partitionKeys))
        || !Expressions.concat(grouping.keys(), outputExpressions).stream()
            .allMatch(each ->
                !Expressions.hasSublink(each)
                    && group.aliases.containsAll(Expressions.findFreeAliases(each)))) {
      return false;
    }
    Set<Expression> outputs = new LinkedHashSet<>();
    Select residual =
        Trees.mapOutputExpressions(
            block.withGrouping(null), each -> exposeGrouped(each, grouping, group, outputs));
    Select body = group.createBody(List.copyOf(outputs)).withGrouping(grouping);
    if (!outputs.stream()
            .allMatch(each ->
                Types.isTransportable(context.types.getType(each))
                    && !Blocks.hasExplicitCollation(each))
        || !shippability.isShippable(
            Select.of(body.targets(), List.of(), List.of()).withGrouping(grouping),
            group.sources)) {
      return false;
    }
    block = residual;
    replaceGroup(group, outputs, Map.of(), body::withTargets);
    return true;
  }

  private Expression exposeGrouped(
      Expression expression, Grouping grouping, JoinGroup group, Set<Expression> outputs) {
    if (grouping.keys().contains(expression)
        || context.functions.isAggregate(expression)
        || (expression instanceof Call call && call.name().equals("GROUPING"))) {
      outputs.add(expression);
      return context.exposeExpression(group.getAlias(), expression);
    }
    return Trees.mapOperands(
        expression, operand -> exposeGrouped(operand, grouping, group, outputs));
  }

  /** Adds the keys that {@code outputs} determine to them, and returns those by key source ID. */
  private Map<Integer, Expression> addKeyOutputs(JoinGroup group, Set<Expression> outputs) {
    Map<Integer, Expression> keys = new LinkedHashMap<>();
    List<KeySource> keySources = context.listKeySources();
    for (int id = 0; id < keySources.size(); id++) {
      Expression key = keySources.get(id).expression();
      if (key instanceof Cast(Column column, var type)
          && type.equals("text")
          && Types.getBaseName(context.types.getType(column)).equals("character varying")) {
        key = column;
      }
      // The keys of an entry that was shipped here come from its own fragment.
      if (outputs.containsAll(Expressions.findFreeColumns(key))
          && !decomposer.hasKeyColumn(id)
          && !hasPendingGuard(key)
          && (key instanceof Column
              || group.sources.isEmpty()
              || shippability.isShippable(key, group.sources))) {
        keys.put(id, key);
      }
    }
    outputs.addAll(keys.values());
    return keys;
  }

  /** Returns whether {@code key} can fail on a row that a conjunct left in the block removes. */
  private boolean hasPendingGuard(Expression key) {
    Set<Expression> operations = new HashSet<>();
    Expressions.visitShallow(key, operations::add);
    operations.removeIf(node -> !FunctionTraits.needsGuard(node, context.types));
    Set<String> aliases = Expressions.findFreeAliases(key);
    return !operations.isEmpty()
        && Blocks.listJoinConjuncts(block).stream()
            .anyMatch(conjunct ->
                !Collections.disjoint(Expressions.findFreeAliases(conjunct), aliases)
                    && !Expressions.contains(conjunct, operations::contains));
  }

  private void replaceGroup(
      JoinGroup group,
      Set<Expression> outputs,
      Map<Integer, Expression> keys,
      Function<List<Expression>, Select> bodyFactory) {
    List<Expression> targets = outputs.isEmpty() ? List.of(Constant.TRUE) : List.copyOf(outputs);
    Select body = bodyFactory.apply(targets);
    int fragmentId =
        decomposer.addFragment(
            group.sources.isEmpty() ? decomposer.splitNodeGroup(group, body) : body,
            group.sources,
            targets.stream().map(context.types::getType).toList());
    keys.forEach((keySourceId, key) ->
        decomposer.addKeyColumn(keySourceId, fragmentId, targets.indexOf(key)));
    List<String> names = new ArrayList<>();
    Map<Column, Expression> renamed = new HashMap<>();
    for (Expression target : targets) {
      Column exposed = context.exposeExpression(group.getAlias(), target);
      names.add(exposed.name());
      if (target instanceof Column column && !column.equals(exposed)) {
        renamed.put(column, exposed);
      }
    }
    block =
        block.withFrom(
            Trees.mapList(
                block.from(),
                entry ->
                    entry.alias().equals(group.getAlias())
                        ? entry.withRelation(new FragmentReference(fragmentId), names)
                        : entry));
    if (!renamed.isEmpty()) {
      block = Expressions.substitute(block, renamed);
    }
  }
}
