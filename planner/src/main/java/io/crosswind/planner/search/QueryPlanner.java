package io.crosswind.planner.search;

import io.crosswind.planner.physical.LogicalQuery;
import io.crosswind.planner.request.PlanningRequest;

/** The entry point of planning. */
public final class QueryPlanner {
  private QueryPlanner() {}

  /** Returns the plans of a query. They are random if its options have a seed. */
  public static PlanSpace createPlanSpace(PlanningRequest request) {
    return new CopySelector(
        request,
        bound ->
            request.options().randomPlanSeed() == 0
                ? new PlanSearch(new LogicalQuery(bound))
                : new RandomPlanSpace(new LogicalQuery(bound)));
  }
}
