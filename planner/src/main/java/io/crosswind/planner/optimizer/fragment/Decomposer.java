package io.crosswind.planner.optimizer.fragment;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.rewrite.BlockSimplifier;
import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.optimizer.rewrite.JoinGroup;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.CommonTableReference;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.JoinType;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.CommonTable;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.SetOperation;
import io.crosswind.planner.sql.Query.Values;
import io.crosswind.planner.sql.Query.With;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntBiFunction;

/**
 * Splits a query into fragments. Where a block can be split in several ways, {@code choices} gives
 * the option by the decision's name; an absent decision takes option 0.
 */
public final class Decomposer {
  final QueryContext context;
  final Shippability shippability;
  final Colocation colocation;

  private final ToIntBiFunction<String, Integer> choices;
  private final List<Fragment> fragments = new ArrayList<>();
  private final Map<Integer, Decomposition.KeyColumn> keyColumns = new HashMap<>();
  private final Map<String, Integer> optionCounts = new LinkedHashMap<>();
  private final Map<String, Integer> commonTableFragmentIds = new HashMap<>();
  private final Map<Map.Entry<Query, Boolean>, Query> splitSubqueries = new HashMap<>();

  /** {@code choices} maps a decision's name and its number of options to an option. */
  public Decomposer(
      QueryContext context,
      Shippability shippability,
      Colocation colocation,
      ToIntBiFunction<String, Integer> choices) {
    this.context = context;
    this.shippability = shippability;
    this.colocation = colocation;
    this.choices = choices;
  }

  public Decomposition decomposeQuery(Query query) {
    List<ValueType> types = context.request.resultTypes();
    List<String> sources = colocation.findSingleSource(query).stream().toList();
    addFragment(sources.isEmpty() ? splitQuery(query, false) : query, sources, types);
    return new Decomposition(fragments, keyColumns, optionCounts);
  }

  /**
   * Returns {@code query} with its tables replaced by fragments.
   *
   * @param ignoresDuplicates whether only the set of its rows matters
   */
  Query splitQuery(Query query, boolean ignoresDuplicates) {
    return switch (query) {
      case Select select -> new BlockSplitter(this, ignoresDuplicates).splitBlock(select);
      case SetOperation(var operator, var branches) -> {
        boolean isDistinct =
            !operator.endsWith("ALL") || (ignoresDuplicates && operator.startsWith("UNION"));
        yield new SetOperation(
            operator, Trees.mapList(branches, each -> splitSubquery(each, isDistinct)));
      }
      case Values _ -> Trees.mapChildren(query, this::splitSublinks, child -> child);
      case With with -> splitWith(with, ignoresDuplicates);
    };
  }

  /** PostgreSQL may never run a subquery in CASE or COALESCE, so its errors must stay at a node. */
  Expression splitSublinks(Expression expression) {
    boolean isConditional =
        (expression instanceof Template template && template.texts().getFirst().startsWith("CASE"))
            || (expression instanceof Call call && call.name().equals("COALESCE"));
    if (isConditional
        && Expressions.containsShallow(
            expression, node -> node instanceof Sublink link && mayFail(link.query()))) {
      return context.runWithOnlyFilterPushdown(
          () -> Trees.mapSublinks(expression, this::splitSublink));
    }
    Expression mapped = Trees.mapOperands(expression, this::splitSublinks);
    return mapped instanceof Sublink link ? splitSublink(link) : mapped;
  }

  private boolean mayFail(Query query) {
    return Expressions.contains(
        query,
        node ->
            (node instanceof Operator || node instanceof Cast)
                && FunctionTraits.mayFail(node, context.types));
  }

  private Sublink splitSublink(Sublink link) {
    boolean ignoresDuplicates =
        EnumSet.of(SublinkKind.EXISTS, SublinkKind.ANY, SublinkKind.ALL).contains(link.kind());
    return link.withQuery(splitSubquery(link.query(), ignoresDuplicates));
  }

  /** A plain block is split even if one source holds it, so that its tables can be key sources. */
  private Query splitSubquery(Query query, boolean ignoresDuplicates) {
    // A subquery that is both a key and a target has to stay the same in both.
    var key = Map.entry(query, ignoresDuplicates);
    Query split = splitSubqueries.get(key);
    if (split != null) {
      return split;
    }
    boolean isPlain =
        query instanceof Select select
            && select.limit() == null
            && context.functions.isRowPreserving(select);
    split =
        splitQuery(
            !isPlain && colocation.findSingleSource(query).isPresent() && isTransportable(query)
                ? context.wrapQuery(query)
                : query,
            ignoresDuplicates);
    splitSubqueries.put(key, split);
    return split;
  }

  private boolean isTransportable(Query query) {
    return context.types.listOutputTypes(query).stream().allMatch(Types::isTransportable);
  }

  /** An uncorrelated WITH query becomes a fragment, which is computed once for all its readers. */
  private Query splitWith(With with, boolean ignoresDuplicates) {
    List<CommonTable> remaining = new ArrayList<>();
    for (CommonTable table : with.tables()) {
      Query query = table.query();
      if (with.isRecursive() || !isMaterializable(query) || !isTransportable(query)) {
        remaining.add(table.withQuery(splitQuery(query, false)));
      } else {
        List<String> sources = colocation.findSingleSource(query).stream().toList();
        Query body = sources.isEmpty() ? splitQuery(query, false) : query;
        commonTableFragmentIds.put(
            table.name(), addFragment(body, sources, context.types.listOutputTypes(query)));
      }
    }
    Query body = splitQuery(with.body(), ignoresDuplicates);
    return remaining.isEmpty() ? body : new With(with.isRecursive(), remaining, body);
  }

  private boolean isMaterializable(Query query) {
    return context.isEnabled(Rewrite.SEMI_JOIN_REDUCTION)
        && query.getColumnCount() > 0
        && Expressions.findFreeColumns(query).isEmpty()
        && !Blocks.hasFreeCommonTable(query, commonTableFragmentIds.keySet())
        && !context.functions.isVolatile(query);
  }

  /** Returns whether a node can compute the rows of {@code entry} in a stage of their own. */
  boolean isMaterializable(FromEntry entry) {
    return switch (entry.relation()) {
      case Derived(var query) -> isMaterializable(query) && isTransportable(query);
      case CommonTableReference(var name) -> commonTableFragmentIds.containsKey(name);
      default -> false;
    };
  }

  /** Returns {@code entry} with the tables inside it replaced by fragments. */
  FromEntry splitEntry(FromEntry entry) {
    return switch (entry.relation()) {
      case Derived(var query) -> entry.withQuery(splitQuery(query, false));
      case CommonTableReference(var name) when commonTableFragmentIds.containsKey(name) ->
          entry.withRelation(
              new FragmentReference(commonTableFragmentIds.get(name)), entry.columnNames());
      default -> entry;
    };
  }

  /**
   * Returns the query {@code body} of a group that a node computes, with its tables replaced by
   * fragments. What {@code body} does to a union is partial, so each branch can do it for itself.
   */
  Query splitNodeGroup(JoinGroup group, Select body) {
    FromEntry member = group.members.getFirst();
    if (!group.isUnion() || body.equals(group.createBody(body.targets()))) {
      return replaceEntry(body, splitEntry(member), Map.of(), member.alias());
    }
    List<Query> branches = new ArrayList<>();
    for (Query branch : ((SetOperation) ((Derived) member.relation()).query()).branches()) {
      FromEntry entry = context.createDerivedEntry(branch);
      Map<Column, Expression> columns = new HashMap<>();
      for (int i = 0; i < entry.columnNames().size(); i++) {
        Column unionColumn = new Column(member.alias(), member.columnNames().get(i));
        Expression column = entry.listColumns().get(i);
        ValueType type = context.types.getType(unionColumn);
        if (!Objects.equals(type.collation(), context.types.getType(column).collation())) {
          return replaceEntry(body, splitEntry(member), Map.of(), member.alias());
        }
        columns.put(
            unionColumn,
            type.equals(context.types.getType(column)) ? column : new Cast(column, type.name()));
      }
      branches.add(
          new BlockSimplifier(context)
              .flattenQuery(replaceEntry(body, entry, columns, member.alias())));
    }
    return splitQuery(new SetOperation("UNION ALL", branches), false);
  }

  /**
   * Replaces the entry {@code alias}, which is the only one of {@code body} or of its derived
   * table.
   */
  private static Select replaceEntry(
      Select body, FromEntry newEntry, Map<Column, Expression> columns, String alias) {
    FromEntry entry = body.from().getFirst();
    return entry.alias().equals(alias)
        ? Expressions.substitute(body.withFrom(List.of()), columns)
            .withFrom(List.of(newEntry.withJoin(JoinType.INNER, List.of())))
        : body.withFrom(
            List.of(
                entry.withQuery(
                    replaceEntry(
                        (Select) ((Derived) entry.relation()).query(), newEntry, columns, alias))));
  }

  int addFragment(Query body, List<String> sources, List<ValueType> types) {
    List<Integer> inputIds = new ArrayList<>();
    for (FromEntry entry : Expressions.listEntries(body)) {
      if (entry.relation() instanceof FragmentReference(var id)) {
        inputIds.add(id);
      }
    }
    fragments.add(new Fragment(fragments.size(), body, sources, types, inputIds, false));
    return fragments.size() - 1;
  }

  void markLastFragmentAsPartialAggregate() {
    fragments.add(fragments.removeLast().asPartialAggregate());
  }

  Fragment getFragment(int id) {
    return fragments.get(id);
  }

  boolean hasKeyColumn(int keySourceId) {
    return keyColumns.containsKey(keySourceId);
  }

  void addKeyColumn(int keySourceId, int fragmentId, int columnIndex) {
    keyColumns.put(keySourceId, new Decomposition.KeyColumn(fragmentId, columnIndex));
  }

  <T> T chooseOption(String decisionName, List<T> options) {
    if (options.size() == 1) {
      return options.getFirst();
    }
    optionCounts.put(decisionName, options.size());
    return options.get(choices.applyAsInt(decisionName, options.size()) % options.size());
  }
}
