package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Limit;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.SetOperation;
import io.crosswind.planner.sql.Query.Values;
import io.crosswind.planner.sql.Query.With;
import io.crosswind.planner.sql.Trees;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Removes the outputs of derived tables and of EXISTS subqueries that nothing reads. */
public final class ColumnPruner {
  private final QueryContext context;

  public ColumnPruner(QueryContext context) {
    this.context = context;
  }

  public Query pruneColumns(Query query) {
    Query pruned =
        Trees.mapChildren(
            query, each -> Trees.mapSublinks(each, this::pruneExists), child -> child);
    if (pruned instanceof Select select
        && select.from().stream().anyMatch(entry -> entry.relation() instanceof Derived)) {
      Set<Expression> usedColumns = new HashSet<>();
      Expressions.visit(
          select,
          node -> {
            if (node instanceof Column) {
              usedColumns.add(node);
            }
          },
          _ -> {});
      pruned =
          select.withFrom(Trees.mapList(select.from(), entry -> pruneEntry(entry, usedColumns)));
    }
    return Trees.mapSubqueries(pruned, this::pruneColumns);
  }

  private Sublink pruneExists(Sublink link) {
    return link.kind() == SublinkKind.EXISTS && isPrunable(link.query(), true)
        ? link.withQuery(limitToOneRow(keepColumns(link.query(), List.of())))
        : link;
  }

  /** Lets each partition of an uncorrelated EXISTS over one table stop at its first row. */
  private static Query limitToOneRow(Query query) {
    return query instanceof Select select
            && select.from().size() == 1
            && select.limit() == null
            && Blocks.isClosed(select)
        ? select.withOrder(List.of(), new Limit(Constant.ofInteger(1), null, false))
        : query;
  }

  private FromEntry pruneEntry(FromEntry entry, Set<Expression> usedColumns) {
    if (!(entry.relation() instanceof Derived(var query))) {
      return entry;
    }
    List<Expression> columns = entry.listColumns();
    List<Integer> indexes =
        IntStream.range(0, columns.size())
            .filter(i -> usedColumns.contains(columns.get(i)))
            .boxed()
            .toList();
    if (!isPrunable(query, indexes.isEmpty())) {
      return entry;
    }
    return entry.withRelation(
        new Derived(keepColumns(query, indexes)),
        indexes.stream().map(entry.columnNames()::get).toList());
  }

  /** DISTINCT ON does not accept an empty select list. */
  private boolean isPrunable(Query query, boolean dropsAllColumns) {
    return switch (query) {
      case Select select ->
          (select.distinctOn() == null || !(select.distinctOn().isEmpty() || dropsAllColumns))
              && !context.functions.hasSetReturningOutput(select)
              && select.targets().stream().noneMatch(context.functions::isVolatile)
              && (select.grouping() != null
                  || !Expressions.contains(select, this::isOuterAggregate));
      case SetOperation(var operator, var branches) ->
          operator.equals("UNION ALL")
              && branches.stream().allMatch(branch -> isPrunable(branch, dropsAllColumns));
      case With with -> isPrunable(with.body(), dropsAllColumns);
      case Values _ -> false;
    };
  }

  /** Without flattening, the query may have an aggregate that belongs to an outer block. */
  private boolean isOuterAggregate(Expression node) {
    return !context.isEnabled(Rewrite.SUBQUERY_FLATTENING) && context.functions.isAggregate(node);
  }

  private static Query keepColumns(Query query, List<Integer> indexes) {
    return switch (query) {
      case Select select ->
          select.withTargets(indexes.stream().map(select.targets()::get).toList());
      case SetOperation(var operator, var branches) ->
          new SetOperation(
              operator, Trees.mapList(branches, branch -> keepColumns(branch, indexes)));
      case With with ->
          new With(with.isRecursive(), with.tables(), keepColumns(with.body(), indexes));
      case Values _ -> query;
    };
  }
}
