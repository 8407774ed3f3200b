package io.crosswind.planner.optimizer;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.CommonTableReference;
import io.crosswind.planner.sql.FromEntry.SystemTable;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.SqlParser;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The entry point of planning. */
public final class QueryPlanner {
  private QueryPlanner() {}

  /**
   * Parses and normalizes a query.
   *
   * @throws QueryException with SQLSTATE 0A000 if the query uses something that is not supported
   */
  public static PlanSpace createPlanSpace(PlanningRequest request) {
    QueryContext context = new QueryContext(request);
    Query query = bindQuery(context);
    PlanSpace shared = createPlanSpace(context, query);
    if (Expressions.listEntries(query).stream()
        .noneMatch(entry -> entry.relation() instanceof CommonTableReference)) {
      return shared;
    }
    QueryContext copyContext = new QueryContext(request);
    return new CommonTableCopier(copyContext)
        .copyCommonTables(bindQuery(copyContext))
        .map(copied ->
            combinePlanSpaces(shared, createPlanSpace(copyContext, copied), context.isRandom()))
        .orElse(shared);
  }

  private static PlanSpace combinePlanSpaces(PlanSpace first, PlanSpace second, boolean isRandom) {
    return (costModel, progress, random) ->
        isRandom
            ? (random.nextBoolean() ? first : second).choosePlan(costModel, progress, random)
            : Collections.min(
                List.of(
                    first.choosePlan(costModel, progress, random),
                    second.choosePlan(costModel, progress, random)),
                Comparator.comparingDouble(
                    plan -> costModel.predictPlan(plan, progress).objectiveSeconds()));
  }

  private static Query bindQuery(QueryContext context) {
    PlanningRequest request = context.request;
    return new QueryBinder(context)
        .bindQuery(
            SqlParser.parseQuery(request.canonicalSql(), request.catalog(), context.aliases));
  }

  private static PlanSpace createPlanSpace(QueryContext context, Query boundQuery) {
    Query query = new BlockSimplifier(context).simplifyQuery(boundQuery);
    query = new FilterPropagator(context).propagateFilters(query, List.of());
    query = new ColumnPruner(context).pruneColumns(query);

    Set<TableName> tables = new HashSet<>();
    boolean hasSystemTable = false;
    for (FromEntry entry : Expressions.listEntries(query)) {
      hasSystemTable |= entry.relation() instanceof SystemTable;
      if (entry.relation() instanceof Table table) {
        tables.add(table.name());
      }
    }
    Shippability shippability = new Shippability(context, tables);
    context.setDependsOnNode(hasSystemTable || !shippability.isShippable(query, List.of()));
    return new SearchedPlanSpace(context, query, shippability);
  }
}
