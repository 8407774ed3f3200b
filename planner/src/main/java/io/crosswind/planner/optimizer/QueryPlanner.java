package io.crosswind.planner.optimizer;

import io.crosswind.planner.optimizer.context.PlanningRequest;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.context.TimeZoneDependence;
import io.crosswind.planner.optimizer.rewrite.BlockSimplifier;
import io.crosswind.planner.optimizer.rewrite.ColumnPruner;
import io.crosswind.planner.optimizer.rewrite.CommonTableCopier;
import io.crosswind.planner.optimizer.rewrite.FilterPropagator;
import io.crosswind.planner.optimizer.rewrite.LateFetcher;
import io.crosswind.planner.optimizer.rewrite.QueryBinder;
import io.crosswind.planner.physical.LogicalQuery;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.search.CopySelector;
import io.crosswind.planner.search.PlanSearch;
import io.crosswind.planner.search.RandomPlanSpace;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.CommonTableReference;
import io.crosswind.planner.sql.FromEntry.SystemTable;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.SqlParser;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** The entry point of planning. */
public final class QueryPlanner {
  /** Less than this crosses a link in a fraction of the round trip that a late fetch adds. */
  private static final double MIN_LATE_FETCH_BYTES = 1e6;

  private QueryPlanner() {}

  /**
   * Parses and normalizes a query.
   *
   * @throws QueryException with SQLSTATE 0A000 if the query uses something that is not supported
   */
  public static PlanSpace createPlanSpace(PlanningRequest request) {
    if (Boolean.getBoolean("crosswind.algebra")) {
      return new CopySelector(
          request,
          bound ->
              request.options().randomPlanSeed() == 0
                  ? new PlanSearch(new LogicalQuery(bound))
                  : new RandomPlanSpace(new LogicalQuery(bound)));
    }

    QueryContext context = new QueryContext(request);
    Query query = bindQuery(context);
    PlanSpace space = createPlanSpace(context, query);
    if (context.isEnabled(Rewrite.LATE_FETCH) && context.isEnabled(Rewrite.SEMI_JOIN_REDUCTION)) {
      space =
          addAlternative(
              context,
              space,
              (newContext, bound) ->
                  new LateFetcher(newContext)
                      .deferWideColumns(new BlockSimplifier(newContext).simplifyQuery(bound)),
              QueryPlanner::readsManyBytes);
    }
    if (Expressions.listEntries(query).stream()
        .anyMatch(entry -> entry.relation() instanceof CommonTableReference)) {
      space =
          addAlternative(
              context,
              space,
              (newContext, bound) -> new CommonTableCopier(newContext).copyCommonTables(bound),
              _ -> true);
    }
    return space;
  }

  /** A context holds decisions about its query's aliases, so {@code rewriter} gets a new one. */
  private static PlanSpace addAlternative(
      QueryContext context,
      PlanSpace space,
      BiFunction<QueryContext, Query, Optional<Query>> rewriter,
      Predicate<Plan> canImprove) {
    return new AlternativePlanSpace(
        space,
        () -> {
          QueryContext newContext = new QueryContext(context.request);
          return rewriter
              .apply(newContext, bindQuery(newContext))
              .map(rewritten -> createPlanSpace(newContext, rewritten));
        },
        canImprove,
        context.isRandom());
  }

  private static boolean readsManyBytes(Plan plan) {
    return plan.stages().stream()
            .filter(stage -> stage.site() instanceof Site.Server)
            .mapToDouble(stage -> stage.work().expected().byteCount())
            .sum()
        > MIN_LATE_FETCH_BYTES;
  }

  private static Query bindQuery(QueryContext context) {
    PlanningRequest request = context.request;
    Query query =
        new QueryBinder(context)
            .bindQuery(
                SqlParser.parseQuery(
                    request.canonicalSql(),
                    request.catalog(),
                    context.aliases,
                    context.functions::isAggregate));
    if (!new TimeZoneDependence(context).agreesOnSessionZone(query)) {
      context.markSettingsNotPortable();
    }
    return query;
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
