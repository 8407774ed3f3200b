package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.And;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Or;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.JoinType;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.CommonTable;
import io.crosswind.planner.sql.Query.Grouping;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.With;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Rewrites queries into fewer blocks with more inner joins and more conjuncts. */
public final class BlockSimplifier {
  private final QueryContext context;

  public BlockSimplifier(QueryContext context) {
    this.context = context;
  }

  public Query simplifyQuery(Query query) {
    if (!context.isEnabled(Rewrite.SUBQUERY_FLATTENING)) {
      return query;
    }
    return Trees.rewriteBlocks(
        inlineCommonTables(query),
        select -> {
          Select flat = flattenDerivedTables(select);
          return simplifyOuterJoins(flat.withWhere(expandDisjunctions(flat.where())));
        });
  }

  public Query flattenQuery(Query query) {
    return context.isEnabled(Rewrite.SUBQUERY_FLATTENING)
        ? Trees.rewriteBlocks(query, this::flattenDerivedTables)
        : query;
  }

  /** Inlines the WITH queries that PostgreSQL inlines, and drops those that nothing reads. */
  private Query inlineCommonTables(Query query) {
    Query result = Trees.mapSubqueries(query, this::inlineCommonTables);
    if (!(result instanceof With with) || with.isRecursive()) {
      return result;
    }
    Query body = with.body();
    for (CommonTable table : with.tables().reversed()) {
      int referenceCount = Blocks.countReferences(body, table);
      if (referenceCount == 1
          && !table.isMaterialized()
          && !context.functions.isVolatile(table.query())) {
        body = Blocks.replaceReferences(body, table, table::query);
      } else if (referenceCount > 0) {
        body =
            body instanceof With inner && !inner.isRecursive()
                ? new With(false, Expressions.concat(List.of(table), inner.tables()), inner.body())
                : new With(false, List.of(table), body);
      }
    }
    return body;
  }

  /** Replaces each derived table that only joins, filters and projects with its entries. */
  private Select flattenDerivedTables(Select select) {
    Select result = select;
    for (int index = select.from().size() - 1; index >= 0; index--) {
      FromEntry entry = result.from().get(index);
      if (entry.relation() instanceof Derived(Select inner) && canFlatten(result, entry, inner)) {
        result = flattenEntry(result, index, inner);
      }
    }
    return result;
  }

  private boolean canFlatten(Select outer, FromEntry entry, Select inner) {
    if (inner.from().isEmpty()
        || inner.limit() != null
        || !inner.orderBy().isEmpty()
        || inner.hasFullJoin()
        || outer.hasFullJoin()
        || !context.functions.isRowPreserving(inner)
        || context.functions.isVolatile(inner)) {
      return false;
    }
    Set<String> aliases = Blocks.listAliases(inner);
    for (Expression target : inner.targets()) {
      if (Expressions.hasSublink(target)
          || Blocks.hasExplicitCollation(target)
          || !aliases.containsAll(Expressions.findFreeAliases(target))) {
        return false;
      }
    }
    boolean hasOnlyColumns = inner.targets().stream().allMatch(Column.class::isInstance);
    if (!entry.isInner()) {
      return hasOnlyColumns && inner.from().size() == 1;
    }
    Grouping grouping = outer.grouping();
    if (grouping != null && grouping.hasSets()) {
      return hasOnlyColumns && new HashSet<>(inner.targets()).size() == inner.targets().size();
    }
    // A subquery may refer to a grouped column, but not to the operands of a grouped expression.
    return hasOnlyColumns
        || grouping == null
        || Expressions.listOutputExpressions(outer).stream().noneMatch(Expressions::hasSublink);
  }

  private static Select flattenEntry(Select outer, int index, Select inner) {
    FromEntry entry = outer.from().get(index);
    List<FromEntry> from = new ArrayList<>(outer.from());
    from.remove(index);
    List<Expression> where = outer.where();
    if (entry.isInner()) {
      from.addAll(index, inner.from());
      where = Expressions.concat(inner.where(), where);
    } else {
      List<Expression> on = Expressions.concat(inner.where(), entry.on());
      from.add(index, inner.from().getFirst().withJoin(entry.joinType(), on));
    }
    Map<Column, Expression> targets = new HashMap<>();
    for (int i = 0; i < entry.columnNames().size(); i++) {
      targets.put(new Column(entry.alias(), entry.columnNames().get(i)), inner.targets().get(i));
    }
    return Expressions.substitute(outer.withFrom(from).withWhere(where), targets);
  }

  /** A LEFT JOIN whose NULL-extended rows fail the WHERE clause is an inner join. */
  private static Select simplifyOuterJoins(Select select) {
    List<FromEntry> from = new ArrayList<>(select.from());
    List<Expression> where = new ArrayList<>(select.where());
    for (int index = from.size() - 1; index > 0; index--) {
      FromEntry entry = from.get(index);
      if (entry.joinType() == JoinType.LEFT
          && where.stream().anyMatch(conjunct -> rejectsNulls(conjunct, Set.of(entry.alias())))) {
        where.addAll(entry.on());
        from.set(index, entry.withJoin(JoinType.INNER, List.of()));
      }
    }
    return select.withFrom(from).withWhere(where);
  }

  /** Returns whether {@code predicate} is not true when all columns of {@code aliases} are NULL. */
  public static boolean rejectsNulls(Expression predicate, Set<String> aliases) {
    return switch (predicate) {
      case NullTest(var operand, var isNull) ->
          !isNull && FunctionTraits.isStrict(operand, aliases);
      case ArrayComparison(var symbol, var isAny, var left, var _) ->
          isAny
              && FunctionTraits.COMPARISONS.contains(symbol)
              && FunctionTraits.isStrict(left, aliases);
      case And(var operands) -> operands.stream().anyMatch(each -> rejectsNulls(each, aliases));
      case Or(var operands) -> operands.stream().allMatch(each -> rejectsNulls(each, aliases));
      default -> FunctionTraits.isStrict(predicate, aliases);
    };
  }

  /** Adds what each disjunction implies: its common conjuncts, and a filter for each entry. */
  private List<Expression> expandDisjunctions(List<Expression> conjuncts) {
    Set<Expression> result = new LinkedHashSet<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Or or
          && !context.functions.isVolatile(or)
          && !Expressions.hasSublink(or)) {
        List<List<Expression>> branches =
            listBranches(or).map(Expressions::splitConjuncts).toList();
        List<Expression> common = new ArrayList<>(branches.getFirst());
        branches.forEach(common::retainAll);
        result.addAll(common);
        Set<String> aliases = Expressions.findFreeAliases(or);
        if (aliases.size() > 1) {
          aliases.forEach(
              alias -> findImpliedFilter(branches, common, alias).ifPresent(result::add));
        }
      }
      result.add(conjunct);
    }
    return result.size() < conjuncts.size() ? conjuncts : List.copyOf(result);
  }

  private static Stream<Expression> listBranches(Expression predicate) {
    return predicate instanceof Or(var operands)
        ? operands.stream().flatMap(BlockSimplifier::listBranches)
        : Stream.of(predicate);
  }

  private Optional<Expression> findImpliedFilter(
      List<List<Expression>> branches, List<Expression> common, String alias) {
    List<Expression> alternatives = new ArrayList<>();
    for (List<Expression> branch : branches) {
      List<Expression> filters =
          branch.stream()
              .filter(each -> alias.equals(Blocks.findOnlyAlias(each)) && !common.contains(each))
              .filter(each -> FunctionTraits.isSafeToEvaluateEarly(each, context.types))
              .toList();
      if (filters.isEmpty()) {
        return Optional.empty();
      }
      alternatives.add(Expressions.combineConjuncts(filters));
    }
    return Optional.of(new Or(alternatives));
  }
}
