package io.crosswind.planner.optimizer;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.SystemTable;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.SqlParser;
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
    Query query = SqlParser.parseQuery(request.canonicalSql(), request.catalog(), context.aliases);
    query = new QueryBinder(context).bindQuery(query);
    query = new BlockSimplifier(context).simplifyQuery(query);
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
