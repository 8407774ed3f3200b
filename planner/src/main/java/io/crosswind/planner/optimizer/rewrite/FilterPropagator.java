package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries filters across equalities and into subqueries, top-down, and prunes partitions by them.
 *
 * <p>A possible semi-join reduction is a {@link KeyFilter} conjunct that an equality implies. It
 * moves by the same rules as any other filter, so it reaches exactly the tables where it is safe.
 */
public final class FilterPropagator {
  /** Bounds the implied conjuncts of one clause, which grow with the square of a join's size. */
  private static final int MAX_CONJUNCT_COUNT = 200;

  private final QueryContext context;
  private final KeyFilterFactory keyFilters;
  private final PredicateSinker sinker;
  private final PartitionPruner pruner;

  public FilterPropagator(QueryContext context) {
    this.context = context;
    this.keyFilters = new KeyFilterFactory(context);
    this.sinker = new PredicateSinker(context);
    this.pruner = new PartitionPruner(context);
  }

  /** {@code outerFilters} hold for each outer row that can affect the result. */
  public Query propagateFilters(Query query, List<Expression> outerFilters) {
    if (!(query instanceof Select select)) {
      return propagateIntoSubqueries(query, outerFilters);
    }
    if (select.hasFullJoin()) {
      return propagateIntoSubqueries(select, outerFilters);
    }
    Set<String> preservedAliases = new HashSet<>();
    select.from().stream()
        .filter(FromEntry::isInner)
        .forEach(each -> preservedAliases.add(each.alias()));
    List<Expression> where =
        deriveConjuncts(select.where(), preservedAliases, outerFilters, preservedAliases);
    List<Expression> known = new ArrayList<>(outerFilters);
    where.stream()
        .filter(conjunct -> findFilteredOperand(conjunct) != null)
        .filter(conjunct -> preservedAliases.contains(Blocks.findOnlyAlias(conjunct)))
        .forEach(known::add);
    List<FromEntry> from = new ArrayList<>();
    for (FromEntry entry : select.from()) {
      if (entry.isInner()) {
        from.add(restrictEntry(entry, where));
      } else {
        List<Expression> on =
            deriveConjuncts(entry.on(), Set.of(entry.alias()), known, preservedAliases);
        from.add(restrictEntry(entry, on).withJoin(entry.joinType(), on));
      }
    }
    // A grouping set makes its columns NULL after the filters have held for them.
    List<Expression> innerFilters =
        select.grouping() != null && select.grouping().hasSets() ? outerFilters : known;
    return propagateIntoSubqueries(select.withFrom(from).withWhere(where), innerFilters);
  }

  /** A subquery that is both a key and a target has to stay the same in both. */
  private Query propagateIntoSubqueries(Query query, List<Expression> filters) {
    Map<Query, Query> results = new HashMap<>();
    return Trees.mapSubqueries(
        query, child -> results.computeIfAbsent(child, _ -> propagateFilters(child, filters)));
  }

  /** Returns {@code conjuncts} and the filters on {@code targetAliases} that they imply. */
  private List<Expression> deriveConjuncts(
      List<Expression> conjuncts,
      Set<String> targetAliases,
      List<Expression> knownFilters,
      Set<String> preservedAliases) {
    List<Expression> result = new ArrayList<>();
    List<Expression> candidates = new ArrayList<>();
    List<Operator> equalities = new ArrayList<>();
    for (Expression original : conjuncts) {
      Expression conjunct = keyFilters.isolateSubqueries(original);
      candidates.addAll(keyFilters.listOuterFilters(conjunct));
      result.add(keyFilters.addInnerFilters(conjunct, preservedAliases));
      if (conjunct instanceof Operator(var symbol, var left, var right) && symbol.equals("=")) {
        for (Operator equality :
            List.of(new Operator("=", left, right), new Operator("=", right, left))) {
          if (isJoinEquality(equality, targetAliases)) {
            equalities.add(equality);
            keyFilters.createFilter(equality.left(), equality.right()).ifPresent(candidates::add);
          }
        }
      }
    }
    candidates.stream()
        .distinct()
        .filter(filter -> targetAliases.contains(Blocks.findOnlyAlias(filter)))
        .forEach(result::add);
    if (context.isEnabled(Rewrite.FILTER_PROPAGATION)) {
      addTransitiveFilters(result, equalities, knownFilters);
    }
    removeUselessKeyFilters(result);
    return result;
  }

  private boolean isJoinEquality(Operator equality, Set<String> targetAliases) {
    String leftAlias = Blocks.findOnlyAlias(equality.left());
    String rightAlias = Blocks.findOnlyAlias(equality.right());
    return leftAlias != null
        && rightAlias != null
        && !leftAlias.equals(rightAlias)
        && targetAliases.contains(leftAlias)
        && !Expressions.hasSublink(equality)
        && !Blocks.hasExplicitCollation(equality)
        && !context.functions.isVolatile(equality);
  }

  /** Copies each filter on the right side of an equality to its left side, to a fixed point. */
  private void addTransitiveFilters(
      List<Expression> conjuncts, List<Operator> equalities, List<Expression> knownFilters) {
    List<Operator> transitive = equalities.stream().filter(this::isTransitive).toList();
    Deque<Expression> pending = new ArrayDeque<>(Expressions.concat(knownFilters, conjuncts));
    while (!transitive.isEmpty() && !pending.isEmpty() && conjuncts.size() < MAX_CONJUNCT_COUNT) {
      Expression filter = pending.removeFirst();
      Expression operand = findFilteredOperand(filter);
      for (Operator equality : transitive) {
        if (equality.right().equals(operand) && !context.functions.isVolatile(filter)) {
          Expression copy = replaceOperand(filter, equality.left());
          if (!isSelfFilter(copy) && !conjuncts.contains(copy)) {
            conjuncts.add(copy);
            pending.addLast(copy);
          }
        }
      }
    }
  }

  private boolean isTransitive(Operator equality) {
    // A copied filter could run before the condition that guards its operand.
    if (FunctionTraits.containsGuardedOperation(equality.left(), context.types)) {
      return false;
    }
    ValueType left = context.types.getType(equality.left());
    ValueType right = context.types.getType(equality.right());
    return (Types.isInteger(left.name()) && Types.isInteger(right.name()))
        || ((Types.isOrderedScalar(left.name()) || context.types.isEnum(left))
            && Types.getBaseName(left).equals(Types.getBaseName(right))
            && Objects.equals(left.collation(), right.collation()));
  }

  private boolean isSelfFilter(Expression conjunct) {
    return conjunct instanceof KeyFilter(var id, var operand)
        && Objects.equals(
            Blocks.findOnlyAlias(operand),
            Blocks.findOnlyAlias(context.listKeySources().get(id).expression()));
  }

  /** Keys add nothing to a comparison with one constant. */
  private static void removeUselessKeyFilters(List<Expression> conjuncts) {
    Set<Expression> fixedOperands = new HashSet<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Operator operator && operator.symbol().equals("=")) {
        Optional.ofNullable(findFilteredOperand(operator)).ifPresent(fixedOperands::add);
      }
    }
    conjuncts.removeIf(
        each -> each instanceof KeyFilter filter && fixedOperands.contains(filter.operand()));
  }

  /** Returns {@code x} if {@code conjunct} compares {@code x} with constants or with keys. */
  public static @Nullable Expression findFilteredOperand(Expression conjunct) {
    return switch (conjunct) {
      case KeyFilter filter -> filter.operand();
      case Operator(var symbol, var left, var right)
          when FunctionTraits.COMPARISONS.contains(symbol) ->
          isConstant(right) ? left : isConstant(left) ? right : null;
      case ArrayComparison(var symbol, var _, var left, var array)
          when FunctionTraits.COMPARISONS.contains(symbol) && isConstant(array) ->
          left;
      default -> null;
    };
  }

  private static boolean isConstant(Expression expression) {
    return expression instanceof Constant
        || (!(expression instanceof Column)
            && !Expressions.containsShallow(
                expression, node -> node instanceof Column || node instanceof Sublink)
            && !Blocks.hasExplicitCollation(expression));
  }

  private Expression replaceOperand(Expression filter, Expression newOperand) {
    if (filter instanceof KeyFilter keyFilter) {
      return keyFilters.adaptFilter(
          context.listKeySources().get(keyFilter.keySourceId()), newOperand);
    }
    Expression operand = findFilteredOperand(filter);
    return Trees.mapOperands(filter, each -> each.equals(operand) ? newOperand : each);
  }

  /** Prunes a table by {@code conjuncts}, or moves them from that list into a derived table. */
  private FromEntry restrictEntry(FromEntry entry, List<Expression> conjuncts) {
    if (entry.relation() instanceof Table table) {
      pruner.prunePartitions(entry.alias(), table.name(), conjuncts);
    }
    if (!(entry.relation() instanceof Derived derived)
        || !context.isEnabled(Rewrite.FILTER_PROPAGATION)) {
      return entry;
    }
    Query query = derived.query();
    for (Expression conjunct : List.copyOf(conjuncts)) {
      TopNPushdown.recordRankLimit(context, entry, query, conjunct);
      if (entry.alias().equals(Blocks.findOnlyAlias(conjunct))
          && !Expressions.hasSublink(conjunct)
          && !context.functions.isVolatile(conjunct)) {
        Optional<Query> filtered = sinker.sinkPredicate(query, entry.listColumns(), conjunct);
        if (filtered.isPresent()) {
          query = filtered.get();
          conjuncts.remove(conjunct);
        }
      }
    }
    return entry.withQuery(query);
  }
}
